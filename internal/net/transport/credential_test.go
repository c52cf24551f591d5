package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// A hung is a signer that does not answer until its test ends.
type hung struct {
	crypto.Signer
	t testing.TB
}

func (h hung) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	<-h.t.Context().Done()
	return nil, io.EOF
}

func startIn(t *testing.T, dir string, c Config) *testNode {
	c.Dir = dir
	n := open(t, c)
	n.Admit(network.Roster)
	return n
}

func awaitFile(t *testing.T, dir, name string) {
	eventually(t, name+" is written", func() bool { data, _ := os.ReadFile(filepath.Join(dir, name)); return len(data) > 0 })
}

func TestEachReplicaHasAKeyOfItsOwn(t *testing.T) {
	t.Parallel()
	a, b, w := replica(t), replica(t), witness(t, 0)
	if key := a.credential.Load().key; key == b.credential.Load().key || network.Roster.AuthorityKey().Equal(ed25519.PublicKey(key[:])) {
		t.Fatal("a key is shared")
	}
	w.Send(datagram(1), a.self) // once: it waits for the credential
	a.await(t, w, datagram(1))
	b.Locate(w.self, w.Address())
	b.Send(stream(2), w.self) // which has never heard of b
	w.await(t, b, stream(2))
	a.Send(stream(3), b.self)
	b.await(t, a, stream(3))
}

func TestRestartsNeedNoRoundTrip(t *testing.T) {
	t.Parallel()
	address, dir, witnessDir := freeAddress(), t.TempDir(), t.TempDir()
	c := Config{Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey()}}
	wc := Config{Self: "w0", Listen: "127.0.0.1:0", Keys: network.TransportKeys[:1]}
	r, w := startIn(t, dir, c), startIn(t, witnessDir, wc)
	w.insist(t, r, datagram(1))
	awaitFile(t, dir, keyFile)
	awaitFile(t, witnessDir, credentialsFile)
	r.Close()
	w.Close()

	r, w = startIn(t, dir, c), startIn(t, witnessDir, wc)
	r.with(w.self, func(*peer) {})
	if w.keyring.heldFor(r.id).key != r.credential.Load().key {
		t.Error("the witness has forgotten the credential, or the replica has another key")
	}
	w.Send(datagram(2), r.self)
	r.await(t, w, datagram(2))
	witness(t, 1).insist(t, r, datagram(3)) // and a newcomer can still be shown it
}

// The thief runs a copy of the folder in the replica's place, with a signer that only names the authority's key.
func TestAStolenFolderSpeaksForNoReplica(t *testing.T) {
	t.Parallel()
	key := network.Authority.PrivateKey()
	for name, signer := range map[string]crypto.Signer{"it fails": &absent{Signer: key}, "it hangs": hung{key, t}} {
		t.Run(name, func(t *testing.T) {
			address, dir, door := freeAddress(), t.TempDir(), replica(t)
			c := Config{Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{key}}
			r := startIn(t, dir, c)
			r.insist(t, door, datagram(1))
			awaitFile(t, dir, keyFile)
			awaitFile(t, dir, credentialsFile)
			believed := r.credential.Load().key
			r.Close()
			if holdsSeedOf(dir, believed) {
				t.Error("the folder has the transport key")
			}

			c.Authority = []crypto.Signer{signer}
			thief := startIn(t, dir, c)
			thief.Send(stream(2), door.self)
			for end := time.After(time.Second); ; {
				select {
				case d := <-door.Urgent():
					if wire.KindOf(d.Message) == wire.KindOf(stream(2)) {
						t.Fatal("the thief is heard")
					}
				case <-end:
					return
				}
			}
		})
	}
}

// holdsSeedOf reports whether any 32 bytes of a file in dir are the seed of a key.
func holdsSeedOf(dir string, key [ed25519.PublicKeySize]byte) bool {
	for _, file := range testnet.Must(os.ReadDir(dir)) {
		for data := testnet.Must(os.ReadFile(filepath.Join(dir, file.Name()))); len(data) >= ed25519.SeedSize; data = data[1:] {
			if publicOf(data[:ed25519.SeedSize]) == key {
				return true
			}
		}
	}
	return false
}

func TestAReplicaThatLostItsKeyLosesNoMessage(t *testing.T) {
	t.Parallel()
	r, w := replica(t), witness(t, 0)
	w.insist(t, r, datagram(1))
	r.insist(t, w, datagram(1))
	old := *r.credential.Load()
	r.Close()
	r = start(t, r.self, r.Address(), network.Authority.PrivateKey())
	w.inspect(r, func(p *peer) bool { p.asked = time.Time{}; return true })
	w.Send(datagram(2), r.self) // once, and under the old key
	r.await(t, w, datagram(2))

	// The old credential has not expired, but a recording cannot bring it back.
	newTap(t).play(w, slices.Concat([]byte{introByte}, make([]byte, len(askNonce{})), wire.Marshal(&old)))
	if w.keyring.heldFor(r.id).key == old.key {
		t.Error("a recording has replaced the replica's key")
	}
}

func TestCredentialsAreBoundToNameKeyAndTime(t *testing.T) {
	t.Parallel()
	good, now := *replica(t).credential.Load(), time.Now()
	renamed, rekeyed, extended := good, good, good
	renamed.name += "0"
	rekeyed.key[0]++
	extended.endorsements = []endorsement{{good.endorsements[0].expires + 1, good.endorsements[0].signature}}
	k := idle(t).keyring
	if k.offer(renamed, now) || k.offer(rekeyed, now) || k.offer(extended, now) || k.offer(good, now.Add(credentialLasts)) || !k.offer(good, now) {
		t.Fatal("a credential was misjudged")
	}
	k.lookUp(idOf(good.peer()))
	k.expire(now.Add(credentialLasts))
	if _, keys := k.lookUp(idOf(good.peer())); len(keys) > 0 {
		t.Error("an expired key is still in use")
	}

	longest := credential{name: string(make([]byte, wire.MaxName)), endorsements: slices.Repeat(good.endorsements, maxEndorsements)}
	if intro := 1 + len(askNonce{}) + len(wire.Marshal(&longest)); intro > 3*askSize || askSize > 3*(overhead+1) {
		t.Errorf("an answer of %d bytes amplifies", intro)
	}
}

func TestReplicasBelieveNoRetiredAuthority(t *testing.T) {
	t.Parallel()
	old := network.Roster
	key := testnet.Generation(2, 1, 1).Authority
	next := testnet.Must(cosign.ParseRoster(cosign.FormatRoster(old.Origin, 2, key.Verifier(), old.Threshold, old.Listings())))
	both := []ed25519.PrivateKey{network.Authority.PrivateKey(), key.PrivateKey()}
	door, lagging, thief, w := replicaWith(t, both...), replicaWith(t, both...), replica(t), witness(t, 0)
	door.Admit(old, next)
	thief.insist(t, door, stream(1)) // the key is still in office

	door.Admit(next, old)
	lagging.insist(t, door, stream(2))
	door.insist(t, lagging, stream(3))
	for len(door.Urgent()) > 0 {
		<-door.Urgent()
	}
	thief.Send(stream(4), door.self)
	door.Send(stream(5), thief.self)
	eventually(t, "the thief is turned away", func() bool { return door.hasLogged("does not vouch for it") })
	for len(door.Urgent()) > 0 {
		if d := <-door.Urgent(); d.From == thief.self {
			t.Fatalf("the retired key was heard: %+v", d.Message)
		}
	}

	w.Admit(next, old)
	w.insist(t, thief, datagram(6)) // an authority that has yet to hear of its own handover
}

// F3307: with a backup of a replica's folder and the stolen key, a thief kept that replica's name past the declaration.
func TestAfterATheftOnlyTheNextKeyVouchesForAReplica(t *testing.T) {
	t.Parallel()
	stolen, next := network.Authority.PrivateKey(), testnet.Generation(2, 1, 1).Authority.PrivateKey()
	address := freeAddress()
	door := startIn(t, t.TempDir(), Config{
		Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{stolen, next}, SoleVoucher: next.Public().(ed25519.PublicKey),
	})
	other := replicaWith(t, stolen, next)
	_, forged := vouched(other.self, time.Now())
	if door.keyring.offer(forged, time.Now()) {
		t.Error("the stolen key has vouched for a replica")
	}
	other.insist(t, door, stream(1))
}

func TestNoCopyOfAFolderOutlastsTheAuthoritysKey(t *testing.T) {
	t.Parallel()
	old, key := network.Roster, testnet.Generation(2, 1, 1).Authority
	next := testnet.Must(cosign.ParseRoster(cosign.FormatRoster(old.Origin, 2, key.Verifier(), old.Threshold, old.Listings())))
	retired, present := network.Authority.PrivateKey(), key.PrivateKey()
	for name, starts := range map[string][][]crypto.Signer{
		"as the guide says":      {{retired}, {retired, present}, {retired, present}, {present}},
		"away during the change": {{retired}, {present}},
		"begun during it":        {{retired, present}, {present}},
	} {
		t.Run(name, func(t *testing.T) {
			address, dir, door := freeAddress(), t.TempDir(), replicaWith(t, present)
			door.Admit(next, old)
			for i, signers := range starts {
				r := startIn(t, dir, Config{Self: core.Replica(address), Listen: address, Authority: signers})
				eventually(t, "it has a credential", func() bool { return !slices.Contains(r.credential.Load().endorsements, endorsement{}) })
				awaitFile(t, dir, keyFile)
				if believed := door.keyring.offer(*r.credential.Load(), time.Now()); believed != (i > 0 || len(signers) > 1) {
					t.Fatalf("start %d: believed is %v", i, believed)
				}
				r.Close()
				thief := startIn(t, dir, Config{Self: r.self, Listen: address, Authority: []crypto.Signer{retired}})
				eventually(t, "the thief has a credential", func() bool { return thief.credential.Load().endorsements[0] != endorsement{} })
				if door.keyring.offer(*thief.credential.Load(), time.Now()) {
					t.Errorf("start %d: a copy has the new key's word", i)
				}
				if held := door.keyring.heldFor(r.id).key; held == thief.credential.Load().key || holdsSeedOf(dir, held) {
					t.Errorf("start %d: the new key vouches for a transport key that a copy and the old key give", i)
				}
				thief.Close()
			}
		})
	}
}

// Earlier releases saved the transport key itself, and may have had a new authority key vouch for it.
func TestATransportKeyThatAnEarlierReleaseSavedIsReplaced(t *testing.T) {
	address, dir := freeAddress(), t.TempDir()
	stolen, c := vouched(core.Replica(address), time.Now())
	testnet.Must(0, os.WriteFile(filepath.Join(dir, keyFile), slices.Concat(stolen, wire.Marshal(&c)), 0o600))
	testnet.Must(0, os.WriteFile(filepath.Join(dir, "transport.origin"), slices.Concat(c.key[:], network.Roster.AuthorityKey()), 0o600))
	r := startIn(t, dir, Config{Self: c.peer(), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey()}})
	if r.credential.Load().key == c.key {
		t.Error("it goes on with that key")
	}
	eventually(t, "the key is gone", func() bool { return !holdsSeedOf(dir, c.key) })
}

// vouched returns a credential for a new key, as the authority made it at that time.
func vouched(name core.Peer, at time.Time) (seed []byte, c credential) {
	seed = make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	c = credential{string(name), publicOf(seed), []endorsement{{expires: at.Add(credentialLasts).Unix()}}}
	copy(c.endorsements[0].signature[:], ed25519.Sign(network.Authority.PrivateKey(), c.text(c.endorsements[0].expires)))
	return seed, c
}

func TestPeersRefuseTheKeyThatAnUpgradeHasReplaced(t *testing.T) {
	t.Parallel()
	address, dir, doorDir := freeAddress(), t.TempDir(), t.TempDir()
	config := Config{Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey()}}
	doorConfig := Config{Self: "w0", Listen: "127.0.0.1:0", Keys: network.TransportKeys[:1]}
	seed, stolen := vouched(config.Self, time.Now().Add(-time.Hour))
	testnet.Must(0, os.WriteFile(filepath.Join(dir, keyFile), slices.Concat(seed, wire.Marshal(&stolen)), 0o600))
	door := startIn(t, doorDir, doorConfig)
	if !door.keyring.offer(stolen, time.Now()) {
		t.Fatal("before the upgrade, the key is not believed")
	}

	r := startIn(t, dir, config)
	door.insist(t, r, datagram(1))
	awaitFile(t, doorDir, credentialsFile)
	for _, when := range []string{"at once", "after a restart"} {
		if door.keyring.offer(stolen, time.Now()) {
			t.Errorf("%s, a peer takes the old key", when)
		}
		door.Close()
		door = startIn(t, doorDir, doorConfig)
	}
}

func TestAReplicaCanGoBackToAnOlderKey(t *testing.T) {
	t.Parallel()
	address, dir, w := freeAddress(), t.TempDir(), witness(t, 0)
	config := Config{Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey()}}
	r := startIn(t, dir, config)
	awaitFile(t, dir, keyFile)
	backup := r.credential.Load()
	r.Close()
	_, ahead := vouched(config.Self, time.Now().Add(time.Hour))
	_, later := vouched(config.Self, time.Now().Add(-time.Hour))
	if !w.keyring.offer(ahead, time.Now()) || !w.keyring.offer(later, time.Now()) {
		t.Fatal("a credential from a clock that was ahead keeps the next one out")
	}
	if w.insist(t, startIn(t, dir, config), datagram(1)); w.keyring.heldFor(idOf(config.Self)).key != backup.key {
		t.Error("it has not kept the key of its backup")
	}
}

// The replica made a new key while its clock was behind, or after it had been ahead for the last one. Now it is right.
func TestANewKeyFromAWrongClockIsSoonBelieved(t *testing.T) {
	t.Parallel()
	r, w := replica(t), witness(t, 0)
	eventually(t, "it has a credential", func() bool { return r.credential.Load().endorsements[0] != endorsement{} })
	testnet.Must(0, r.endorse(0, network.Authority.PrivateKey(), time.Now().Add(-time.Hour)))
	if _, last := vouched(r.self, time.Now().Add(-time.Minute)); !w.keyring.offer(last, time.Now()) {
		t.Fatal("the last key is not believed")
	}
	w.insist(t, r, datagram(1))
}

func TestAStrangerDrawsFewSignatures(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		signer := &absent{Signer: network.Authority.PrivateKey()}
		signer.back.Store(true)
		r := &Transport{closed: make(chan struct{})}
		defer close(r.closed)
		r.credential.Store(&credential{endorsements: make([]endorsement, 1)})
		go r.keepEndorsed(0, signer)
		for range 2500 {
			r.refusals.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
		synctest.Wait()
		if asked := signer.asked.Load(); asked == 0 || asked > 26 {
			t.Errorf("%d signatures in 250 s", asked)
		}
	})
}

// A next roster is admitted, whose authority has not vouched for the stolen key.
func TestAnEarlierKeyIsRefusedDuringAHandoverToo(t *testing.T) {
	t.Parallel()
	old, key, k := network.Roster, testnet.Generation(2, 1, 1).Authority, idle(t).keyring
	k.admit([]*cosign.Roster{old, testnet.Must(cosign.ParseRoster(cosign.FormatRoster(old.Origin, 2, key.Verifier(), old.Threshold, old.Listings())))})
	_, stolen := vouched("@r", time.Now().Add(-time.Hour))
	_, present := vouched("@r", time.Now())
	if !k.offer(present, time.Now()) || k.offer(stolen, time.Now()) {
		t.Error("it goes back to the stolen key")
	}
}

func TestAnUpgradeWaitsForTheSigner(t *testing.T) {
	t.Parallel()
	address, dir, w := freeAddress(), t.TempDir(), witness(t, 0)
	signer := &absent{Signer: network.Authority.PrivateKey()}
	seed, old := vouched(core.Replica(address), time.Now().Add(-time.Hour))
	testnet.Must(0, os.WriteFile(filepath.Join(dir, keyFile), slices.Concat(seed, wire.Marshal(&old)), 0o600))
	w.keyring.offer(old, time.Now())
	r := startIn(t, dir, Config{Self: old.peer(), Listen: address, Authority: []crypto.Signer{signer}})
	eventually(t, "it says what it waits for", func() bool { return r.hasLogged("cannot vouch") })
	if holdsSeedOf(dir, old.key) {
		t.Error("the earlier key is still in the folder")
	}
	signer.back.Store(true)
	w.insist(t, r, datagram(1))
}

// An absent is a signer that fails until it is back.
type absent struct {
	crypto.Signer
	back  atomic.Bool
	asked atomic.Int64
}

func (a *absent) Sign(r io.Reader, text []byte, o crypto.SignerOpts) ([]byte, error) {
	if a.asked.Add(1); !a.back.Load() {
		return nil, io.EOF
	}
	return a.Signer.Sign(r, text, o)
}

func TestAKeyThatWasGivenUpIsNotLeftInTheFolder(t *testing.T) {
	t.Parallel()
	address, dir := freeAddress(), t.TempDir()
	seed, old := vouched(core.Replica(address), time.Now())
	testnet.Must(0, os.WriteFile(filepath.Join(dir, keyFile), slices.Concat(seed, wire.Marshal(&old)), 0o600))
	startIn(t, dir, Config{Self: old.peer(), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey(), testnet.Generation(2, 1, 1).Authority.PrivateKey()}})
	eventually(t, "the key is gone", func() bool { return !holdsSeedOf(dir, old.key) })
}
