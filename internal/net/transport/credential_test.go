package transport

import (
	"bytes"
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

func TestRestartsNeedNeitherTheSignerNorARoundTrip(t *testing.T) {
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

	c.Authority = []crypto.Signer{hung{c.Authority[0], t}}
	r, w = startIn(t, dir, c), startIn(t, witnessDir, wc)
	r.with(w.self, func(*peer) {})
	if _, keys := w.keyring.lookUp(r.id); len(keys) == 0 {
		t.Error("the witness has forgotten the credential")
	}
	w.Send(datagram(2), r.self)
	r.await(t, w, datagram(2))
	witness(t, 1).insist(t, r, datagram(3)) // and a newcomer can still be shown it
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
			var copies [][]byte // of the key's file, each from before the last start
			for i, signers := range starts {
				if data, _ := os.ReadFile(filepath.Join(dir, keyFile)); len(data) > 0 {
					copies = append(copies, data)
				}
				r := startIn(t, dir, Config{Self: core.Replica(address), Listen: address, Authority: signers})
				eventually(t, "it has a credential", func() bool { return !slices.Contains(r.credential.Load().endorsements, endorsement{}) })
				if len(signers) == 1 {
					awaitFile(t, dir, keyFile)
				}
				if believed := door.keyring.offer(*r.credential.Load(), time.Now()); believed != (i > 0 || len(signers) > 1) {
					t.Fatalf("start %d: believed is %v", i, believed)
				}
				for _, stolen := range copies {
					var c credential
					if wire.Unmarshal(stolen[ed25519.SeedSize:], &c) == nil && door.keyring.offer(c, time.Now()) {
						t.Errorf("start %d: a copy has the new key's word", i)
					}
					if door.keyring.heldFor(r.id).key == c.key {
						t.Errorf("start %d: the new key vouches for a transport key that was copied", i)
					}
				}
				r.Close()
			}
		})
	}
}

// Earlier releases had the new authority key vouch for the transport key from before, and saved that.
func TestBugATransportKeyThatOutlastedAnEarlierChangeIsReplaced(t *testing.T) {
	address, dir, present := freeAddress(), t.TempDir(), testnet.Generation(2, 1, 1).Authority.PrivateKey()
	config := Config{Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey()}}
	r := startIn(t, dir, config)
	awaitFile(t, dir, keyFile)
	stolen := r.readFile(keyFile)[:ed25519.SeedSize]
	testnet.Must(0, r.endorse(0, present, time.Now()))
	r.writeFile(keyFile, func() []byte { return slices.Concat(stolen, wire.Marshal(r.credential.Load())) })
	r.Close()

	config.Authority = []crypto.Signer{present}
	if startIn(t, dir, config).credential.Load().key == publicOf(stolen) {
		t.Error("it goes on with the transport key from before the change")
	}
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
	seed, backup := vouched(config.Self, time.Now().Add(-2*time.Hour))
	testnet.Must(0, os.WriteFile(filepath.Join(dir, keyFile), slices.Concat(seed, wire.Marshal(&backup)), 0o600))
	testnet.Must(0, os.WriteFile(filepath.Join(dir, originFile), originOf(seed, config.Authority[0]), 0o600))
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
		signer, saves := &absent{Signer: network.Authority.PrivateKey()}, 0
		signer.back.Store(true)
		r := &Transport{closed: make(chan struct{})}
		defer close(r.closed)
		r.credential.Store(&credential{endorsements: make([]endorsement, 1)})
		go r.keepEndorsed(0, signer, func() { saves++ })
		for range 2500 {
			r.refusals.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
		if synctest.Wait(); saves != 1 || signer.asked.Load() > 26 {
			t.Errorf("%d signatures and %d saves in 250 s", signer.asked.Load(), saves)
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
	if !bytes.HasPrefix(r.readFile(keyFile), seed) {
		t.Error("the earlier release could no longer start without the signer")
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

// An earlier release would start with it after a rollback, and peers that know the newer key would refuse it for a day.
func TestAKeyThatWasGivenUpIsNotLeftInTheFolder(t *testing.T) {
	t.Parallel()
	address, dir := freeAddress(), t.TempDir()
	config := Config{Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey()}}
	r := startIn(t, dir, config)
	awaitFile(t, dir, keyFile)
	r.Close()
	config.Authority = append(config.Authority, testnet.Generation(2, 1, 1).Authority.PrivateKey())
	r = startIn(t, dir, config)
	eventually(t, "the key is gone", func() bool { return len(r.readFile(keyFile)) == 0 })
}
