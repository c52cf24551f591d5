package check

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	bls "github.com/cloudflare/circl/ecc/bls12381"

	"halden.example/review/format"
	"halden.example/review/record"
)

// The made-up network has four witnesses, of which three must sign. Witness i's
// secret key is i+1, so an aggregate is one multiplication.
const (
	origin = "test.example/log"
	length = 30
	name   = "\x05guest\x00"
)

var (
	b64         = base64.StdEncoding.EncodeToString
	authority   = ed25519.NewKeyFromSeed(make([]byte, 32))
	verifier    = append([]byte{1}, authority[32:]...)
	authorityID = format.Sum([]byte(origin+"\n"), verifier)
	rosterFile  = rosterOf(1, 1, 2, 3, 4)
	roster, _   = format.ParseRoster(rosterFile)
)

func sign(secret int, message, tag string) []byte {
	var k bls.Scalar
	var p bls.G1
	k.SetUint64(uint64(secret))
	p.Hash([]byte(message), []byte(tag))
	p.ScalarMult(&k, &p)
	return p.BytesCompressed()
}

func aggregate(message string, signers ...int) (signature []byte, bitmap byte) {
	secret := 0
	for _, w := range signers {
		secret, bitmap = secret+w+1, bitmap|1<<w
	}
	return sign(secret, message, format.MessageTag), bitmap
}

// rosterOf lists a witness for each secret key. w0 and w1 are in NO, w2 in SE, and w3 in DK.
func rosterOf(generation int, secrets ...int) []byte {
	file := fmt.Appendf(nil, "halden-roster/v1\norigin %s\ngeneration %d\nauthority %s+%x+%s\nthreshold 3\n", origin, generation, origin, authorityID[:4], b64(verifier))
	for w, secret := range secrets {
		var k bls.Scalar
		var p bls.G2
		k.SetUint64(uint64(secret))
		p.ScalarMult(&k, bls.G2Generator())
		key := p.BytesCompressed()
		file = fmt.Appendf(file, "witness w%d %s %s %s %s\n", w, []string{"NO", "NO", "SE", "DK"}[w], b64(key), b64(sign(secret, string(key), format.PossessionTag)), b64(key[:32]))
	}
	return file
}

func certify(number int, root format.Hash, time int64, signers ...int) []byte {
	c := format.Checkpoint{Origin: origin, Number: uint64(number), Root: root}
	signature, bitmap := aggregate(c.Message(roster.ID, time), signers...)
	own := slices.Concat(authorityID[:4], ed25519.Sign(authority, []byte(c.String())))
	theirs := slices.Concat(roster.WitnessesKeyID(), binary.BigEndian.AppendUint64(nil, uint64(time)), signature, []byte{15 &^ bitmap})
	return fmt.Appendf(nil, "%v\n— %s %s\n— %s/witnesses %s\n", c, origin, b64(own), origin, b64(theirs))
}

// twoStamps is evidence, unless the roots are the same.
func twoStamps(roots ...format.Hash) []byte {
	file := []byte("halden-evidence/v1\nkind two-stamps\nnumber 9\n")
	for _, root := range roots {
		message := format.Checkpoint{Origin: origin, Number: 9, Root: root}.Message(roster.ID, 1)
		signature := ed25519.Sign(authority, fmt.Appendf(nil, "halden-stamp/v1\nstatement %v\n%s", root, message))
		file = fmt.Appendf(file, "stamp %s 9 %v %v %v 1 %s\n", origin, root, root, roster.ID, b64(signature))
	}
	return file
}

func at(number int) int64 { return 1_800_000_000_000 + int64(number)*second }

func text(key string) format.Record {
	return format.Record{Type: 16, TTL: 60, Data: append([]byte{byte(len(key))}, key...)}
}

func soa(serial int) format.Record {
	return format.Record{Type: format.TypeSOA, Data: append(binary.BigEndian.AppendUint32([]byte{0, 0}, uint32(serial)), make([]byte, 16)...)}
}

func change(key string) []byte { return format.Replacement(key, name, text(key)) }

// A tale is a story in the making. Statement n has the lab's marker "mn", and
// then the recorder's change "cn".
type tale struct {
	Story
	// These alter statement 9 before it is signed.
	payload   func([]byte) []byte
	statement func(string) string
	serials   bool   // statement n also sets the serial to n
	next      []byte // the roster of a handover, if it has other witnesses

	before       [length + 1]format.Frontier
	roots        [length + 1]format.Hash
	certificates [length + 1][]byte
}

func (t *tale) tell() {
	t.Roster, t.Audited = rosterFile, true
	t.Run = Run{Replicas: 3, Interval: second, End: at(length)}
	var log format.Frontier
	var snapshot *format.Trie
	for n := 1; n <= length; n++ {
		marker, key := fmt.Sprint("m", n), fmt.Sprint("c", n)
		payload := slices.Concat(change(marker), change(key))
		if t.serials {
			set := format.Replacement(fmt.Sprint("s", n), "\x00", soa(n))
			payload, t.Submissions = append(payload, set...), append(t.Submissions, Submission{Key: fmt.Sprint("s", n), Change: set})
		}
		if n == 9 && t.payload != nil {
			payload = t.payload(payload)
		}
		changes, _ := format.ParseChanges(payload)
		snapshot, _ = snapshot.Apply(changes)
		statement := fmt.Sprintf("halden-statement/v1\norigin %s\nnumber %d\nhistory %v\nsnapshot %v\nroster %v\nchanges %d %v\n",
			origin, n, log.Root(), snapshot.Root(), roster.ID, len(payload), format.DigestOf(payload).Root)
		if n == 9 && t.statement != nil {
			statement = t.statement(statement)
		}
		leaf := format.Leaf([]byte(statement))
		t.before[n], log = log, log.Append(leaf)
		t.roots[n] = log.Root()
		t.certificates[n] = certify(n, log.Root(), at(n), 0, 1, 2)

		t.Entries = append(t.Entries, Entry{[]byte(statement), payload})
		t.Releases = append(t.Releases, Release{uint64(n), at(n), leaf[:], t.roots[n][:], []byte{7}})
		t.Ticks = append(t.Ticks, Tick{at(n), true, marker})
		t.Submissions = append(t.Submissions, Submission{Key: marker, Change: change(marker), Sent: at(n) - 500, Acked: at(n) - 400, Number: uint64(n)})
		t.Reads = append(t.Reads, Read{Kind: "follow", Client: "probe", At: at(n) + 200, Number: uint64(n), Certificate: t.document(t.certificates[n]), Statement: leaf[:]})
		t.post(key, at(n)-300, 200, fmt.Sprintf(`{"number": %d}`, n))
		t.serve("r0", fmt.Sprint("/entry/", n), n, 200, t.excerpt(n, payload))
	}
	t.serve("w1", "/checkpoint", 12, 200, t.certificates[12])
	if !t.serials {
		t.serve("w1", "/lookup/guest.", 13, 200, t.excerpt(13, proof("c13")))
	}
	t.serve("w1", "/statement/3", 14, 200, t.Entries[2].Statement)
	t.serve("w3", "/statement/3", 14, 404, nil) // it did not sign
	t.serve("w1", "/evidence", 20, 200, nil)
	t.lookUp(13, 13, "c13")
}

func proof(key string) []byte {
	entry := change(key)[18:] // after the id, the count and the op
	entry = slices.Delete(entry, len(name), len(name)+1)
	return append([]byte{3, 0, 0, byte(len(entry))}, entry...)
}

func (t *tale) document(data []byte) string {
	id := fmt.Sprint(len(t.Documents))
	t.Documents = append(t.Documents, Document{id, data})
	return id
}

func (t *tale) excerpt(n int, attachment []byte) []byte {
	frontier := binary.BigEndian.AppendUint64(nil, t.before[n].Size)
	for _, h := range t.before[n].Hashes {
		frontier = append(frontier, h[:]...)
	}
	body := []byte("halden-excerpt/v1\n")
	for _, field := range [][]byte{frontier, t.certificates[n], t.Entries[n-1].Statement, attachment} {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(field))), field...)
	}
	return body
}

// serve adds an answer that came a little after statement n.
func (t *tale) serve(server, path string, n, status int, body []byte) {
	t.Exchanges = append(t.Exchanges, record.Exchange{Server: server, Path: path, Began: at(n) + 250, Ended: at(n) + 300, Status: status, Body: body, Cache: "no-store"})
}

func (t *tale) post(key string, when int64, status int, answer string) {
	t.Exchanges = append(t.Exchanges, record.Exchange{
		Server: "r0", Path: "/changes", Key: key, Sent: fmt.Sprintf("replace guest. 60 TXT %q\n", key),
		Began: when, Ended: when + 50, Status: status, Body: []byte(answer),
	})
}

// last returns the newest exchange, so that it can be altered.
func (t *tale) last() *record.Exchange { return &t.Exchanges[len(t.Exchanges)-1] }

// full has r0 serve a full certificate of statement n, which all four witnesses have signed.
func (t *tale) full(n int, signers ...int) {
	t.Releases[n-1].Witnesses = []byte{15}
	t.serve("r0", fmt.Sprint("/full/certificate/", n), n+1, 200, certify(n, t.roots[n], at(n), signers...))
}

// hold has the resolver answer with some status, and then the DNS server hold the snapshot of statement n.
func (t *tale) hold(when, status, n int) {
	s, _ := format.ParseStatement(t.Entries[n-1].Statement)
	t.serve(record.Resolver, "/readyz", when, status, nil)
	t.serve(record.DNSServer, "/axfr", when, 200, s.Snapshot[:])
	t.serve("r0", fmt.Sprint("/entry/", length+1), max(length, when+4), 204, nil)
}

// holdUnguarded is like hold, for a resolver that says that it has no guard, and then the rest.
func (t *tale) holdUnguarded(when int, rest string, n int) {
	t.hold(when, 503, n)
	t.Exchanges[len(t.Exchanges)-3].Body = []byte("nothing shows that the resolver is guarded" + rest)
}

// transferred finds the last zone of the DNS server.
func (t *tale) transferred() *record.Exchange { return &t.Exchanges[len(t.Exchanges)-2] }

// afterthought adds a later request under the key of change 3.
func (t *tale) afterthought(sent string, status int, answer string) {
	t.post("c3", at(20), status, answer)
	t.last().Sent = sent
}

func (t *tale) strike(do, victim string, from, until int) {
	t.Faults = append(t.Faults, Fault{Do: do, Victims: []string{victim}, From: at(from), Until: at(until)})
}

func (t *tale) outage(from, until int) {
	t.strike("pause", "w2", from, until)
	t.strike("pause", "w3", from, until)
}

func (t *tale) rollBack(victim string, from, until int, seconds int64) {
	t.strike("rollback", victim, from, until)
	t.Faults[len(t.Faults)-1].Age = seconds * second
}

func (t *tale) lookUp(when, n int, answer string) {
	r := t.Reads[n-1]
	r.Kind, r.Client, r.Began, r.At = "lookup", "resolver", at(when)+300, at(when)+400
	r.Name, r.Answer = []byte(name), answerOf([]format.Record{text(answer)})
	t.Reads = append(t.Reads, r)
}

// lie has all the replicas lie from statement n on.
func (t *tale) lie(how string, n int) {
	t.Faults = append(t.Faults, Fault{Do: "lie", How: how, Victims: []string{"r0", "r1", "r2"}, From: at(n)})
}

// rewrite sets one line of a statement.
func rewrite(keyword string, value any) func(string) string {
	return func(statement string) string {
		before, rest, _ := strings.Cut(statement, "\n"+keyword+" ")
		_, after, _ := strings.Cut(rest, "\n")
		return fmt.Sprintf("%s\n%s %v\n%s", before, keyword, value, after)
	}
}

// handOver makes statement 9 a handover that some witnesses approved.
func (t *tale) handOver(approvers ...int) {
	next := t.next
	if next == nil {
		next = rosterOf(2, 1, 2, 3, 4)
	}
	signature, bitmap := aggregate(fmt.Sprintf("halden-approval/v1\nfrom %v\nto %v\n", roster.ID, format.Sum(next)), approvers...)
	statement := strings.Replace(string(t.Entries[8].Statement), "changes ", fmt.Sprintf("batch %d %v\nchanges ", len(next), format.DigestOf(next).Root), 1)
	statement += fmt.Sprintf("handover %v %s %s\n", format.Sum(next), b64(signature), b64([]byte{bitmap}))
	t.Story = Story{Roster: rosterFile, Entries: append(t.Entries[:8], Entry{[]byte(statement), append(next, t.Entries[8].Payload...)})}
}

func policy(lines string) format.Policy {
	p, _ := format.ParsePolicy(strings.ReplaceAll(lines, ";", "\n"))
	return p
}
