package e2e

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// These tests give the same generated text to Halden and to BIND, and compare the bytes.

var (
	readingSeed   = flag.Uint64("reading.seed", 1, "the seed of the text that Halden and BIND both read")
	readingRounds = flag.Int("reading.rounds", 200, "how many spellings of each record they read, with half as many files")
)

// compiledByBIND returns the records of the zone test. as BIND reads them, or nil and its complaints.
func compiledByBIND(t *testing.T, dir, text string) (map[snapshot.Name][]snapshot.Record, string) {
	raw := filepath.Join(dir, "raw")
	args := append(strings.Fields("-i none -k ignore -m ignore -n ignore -r ignore -F raw -o"), raw, "test.", write(t, filepath.Join(dir, "text"), text))
	if said, err := exec.Command("named-compilezone", args...).CombinedOutput(); err != nil {
		return nil, string(said)
	}
	records, be := map[snapshot.Name][]snapshot.Record{}, binary.BigEndian
	for file := must(os.ReadFile(raw))[24:]; len(file) > 0; file = file[be.Uint32(file):] {
		var fields [][]byte // the owner, and the data of each record
		for rest := file[18:be.Uint32(file)]; len(rest) > 0; rest = rest[2+int(be.Uint16(rest)):] {
			fields = append(fields, rest[2:][:be.Uint16(rest)])
		}
		name := snapshot.Name(strings.ToLower(string(fields[0])))
		for _, data := range fields[1:] {
			records[name] = append(records[name], snapshot.Record{Type: be.Uint16(file[6:]), TTL: be.Uint32(file[10:]), Data: data})
		}
	}
	return records, ""
}

// oddWords lie at the edges of what some field takes.
var oddWords = append(strings.Fields(`0 1 2 3 4 00 010 -1 +1 59 60 90 91 127 128 129 180 181 255 256 65535 65536 2147483648 4294967295 4294967296
	18446744073709551617 0x10 1e1 1h 1.5 1. .5 59.999 59.9999 -0m -100000m -100000.01m 42849672.96m 90000001m 1M m N s E W . .. @ - * a.. .a A.b \. \@ \046 \256 \25 \#
	"" "1" "a" "a." a"b" "a""b" ( ) () ; 192.0.2.01 1.2.3 0.0.0.0 :: ::1%a ::1.2.3.4 ::ffff:1.2.3.4 1:2:3:4:5:6:7:: AA AA== AB== AA=A = abc ANY OPT None Reserved TYPE0 TYPE01 TYPE65535 TYPE65536 WALLET
	19691231235959 21060207062816 99991231235960 20230229000000 00000101000000 ECDSA256 ed448 PRIVATEDNS SHA-1 sha384 GOST KSK PGP udp
	key0 key7 key09 key65535 key65536 alpn alpn= alpn=a,,b alpn=a, port=65536 port=\049 port="" mandatory=alpm mandatory=key0 mandatory=alpn,alpn ech ech="" no-default-alpn=""
	ipv4hint=::1 ipv6hint=::ffff:1.2.3.4 ipv6hint=1.2.3.4 1:0.0.0.0/0 1:1.2.3.4/33 3:00/8`),
	strings.Repeat("a", 63), strings.Repeat("a", 64), strings.Repeat("a", 255), strings.Repeat("a", 256), strings.Repeat("a", 512),
	strings.Repeat("a.", 127), strings.Repeat("a.", 128))

func drawWord(random *rand.Rand, from ...string) string { return from[random.IntN(len(from))] }

// respell makes one or more small changes to the data of a record.
func respell(random *rand.Rand, record string) string {
	words := strings.Fields(record)
	for more := true; more && len(words) > 1; more = random.IntN(4) == 0 {
		i := 1 + random.IntN(len(words)-1)
		word := words[i]
		before := word[:random.IntN(len(word)+1)]
		after := word[len(before):]
		switch letter := drawWord(random, strings.Split(`0129afgAZ.,:=-+/!|\ `, "")...); random.IntN(12) {
		case 0:
			words = slices.Delete(words, i, i+1)
		case 1:
			words = append(words[:i], before)
		case 2:
			words[i] = drawWord(random, strings.ToUpper(word), strings.ToLower(word), `"`+word+`"`, word+" "+word)
		case 3, 4:
			words[i] = before + letter + after
		case 5, 6:
			words[i] = before + drawWord(random, letter, "") + after[min(1, len(after)):]
		case 7:
			words = append(words, drawWord(random, oddWords...))
		default:
			words[i] = drawWord(random, oddWords...)
		}
	}
	return strings.Join(words, " ")
}

var (
	// oneLine matches text that closes its quotes and brackets, and so leaves the next line alone.
	oneLine      = regexp.MustCompile(`^(\\.|"(\\.|[^"\\])*"|\(\)|[^"\\()])*$`)
	faultyLineAt = regexp.MustCompile(`(?m)^dns_\w+: \S+/text:(\d+):`)
	// refusedOnPurpose matches a record and Halden's error, for what docs/zones.md lists as refused though BIND takes it.
	refusedOnPurpose = regexp.MustCompile(strings.Join([]string{
		`@ stands for no name`,
		`^((NXT [ ()]*(\\.|\S)+|SSHFP [ ()]*\d+ [ ()]*\d+)[ ()]*(;| =>)|URI .*"").*missing or malformed`, // no witness would sign it
		`^(RR)?SIG [ ()]*(TYPE)?0+ `,
		`KEY record: .* is not a flag of a key`, `WKS record: "[^"]*[^\d"][^"]*" is not a number`,
		`KEY record: "\d+[A-F]\w*" is not a number`, `(EUI48|EUI64|NID|L64) record: "[^"]{16,}" is not`, `TXT record: "\d{10,}" is not a number`,
		`"(TYPE)?[+-][\d.]+" is not a (number|record type)`, `"[^"]*[A-Z][^"]*" is not the key of a service parameter`,
	}, "|"))
)

func TestGeneratedRecordsAreReadAsBINDReadsThem(t *testing.T) {
	need(t, "named-compilezone")
	t.Parallel()
	random := rand.New(rand.NewPCG(*readingSeed, 0))
	samples := strings.Split(strings.TrimSpace(string(must(os.ReadFile("testdata/every-type.txt")))), "\n")
	records := slices.Clone(samples)
	for _, sample := range slices.Repeat(samples, *readingRounds) {
		if record := respell(random, sample); oneLine.MatchString(record) {
			records = append(records, record)
		}
	}
	records = slices.Compact(slices.Sorted(slices.Values(records)))

	// Each record has two lines, since BIND may blame the next. Its owner will do for NSEC3.
	owner := func(i int) string { return fmt.Sprintf("%08d.test.", i) }
	lines := make([]string, len(records))
	for i, record := range records {
		lines[i] = owner(i) + " 60 " + record
	}
	var theirs map[snapshot.Name][]snapshot.Record
	for dir := t.TempDir(); theirs == nil; {
		text, said := strings.Join(lines, "\n\n"), ""
		theirs, said = compiledByBIND(t, dir, "$ORIGIN .\n"+text+"\n\ntest. 60 SOA a. b. 1 1 1 1 1\n NS a.\n")
		for _, match := range faultyLineAt.FindAllStringSubmatch(said, -1) {
			lines[(must(strconv.Atoi(match[1]))-2)/2] = ""
		}
		if theirs == nil && text == strings.Join(lines, "\n\n") {
			t.Fatalf("BIND blames no record: %s", said)
		}
	}

	for i, record := range records {
		want := theirs[must(snapshot.ParseName(owner(i)))]
		edits, err := zone.ParseEdits(strings.NewReader("add " + owner(i) + " 60 " + record))
		switch {
		case (want == nil || err != nil) && slices.Contains(samples, record):
			t.Errorf("the sample %s is refused: BIND reads %v, and Halden says %v", record, want, err)
		case err != nil && want != nil && !refusedOnPurpose.MatchString(record+" => "+err.Error()):
			t.Errorf("only BIND takes %.150s => %v", record, err)
		case err != nil:
		case want == nil:
			t.Errorf("only Halden takes %.150s", record)
		case !edits[0].Records[0].Equal(want[0]):
			t.Errorf("%.150s is read as %x, and by BIND as %x", record, edits[0].Records[0].Data, want[0].Data)
		default:
			printed := zone.FormatEdit(edits[0])[0]
			if back, err := zone.ParseEdits(strings.NewReader(printed)); err != nil || !back[0].Records[0].Equal(want[0]) {
				t.Errorf("%.150s is printed as %.150q, which is not read back: %v", record, printed, err)
			}
		}
	}
	t.Logf("BIND takes %d of %d records", len(theirs)-1, len(records))
}

// generatedFile leaves out, inherits and abbreviates all that a zone file may.
func generatedFile(random *rand.Rand) string {
	draw := func(from ...string) string { return drawWord(random, from...) }
	head := func() string { return draw("", "", "", "7", "1h30M", "IN", "8 in", "CLASS1 2w", "0") }
	lines := []string{
		draw("", "; a (comment\"", "$TTL 5", "$ORIGIN test."),
		"test. " + head() + " SOA " + draw("a b", "@ b\\.c.", "a. (\n b ; )\n)") + " 1 " + draw("1h 2d 3w 4m", "1 2 4294967295 9"),
		"\t" + head() + " NS ns.example.",
	}
	for i := range 1 + random.IntN(6) {
		// No two lines have the same RRset, unless they stand together.
		owner := fmt.Sprintf(draw("n%d", "N%d.Test.", "*.n%d", `a\.\066%d`, `\$%d`, `"q%d"`), i)
		data := func() string {
			return draw("MX 1 @", "MX 2 Mail", "mx (\n3 a.b. )", `TXT ( a`+"\n"+`"b;" )`, "TYPE1 192.0.2.1", `A \# 4 c0000202`, "HTTPS 1 svc")
		}
		counter := func() string {
			return draw("$", "$$$", "${1}", "${-1,3}", "${0,2,x}", "${+7,0,X}", "${0,4,o}", "${0,3,n}", "${0,5,N}", `\$$`)
		}
		lines = append(lines, draw(
			owner+" "+head()+" "+data(),
			owner+" "+head()+" "+data()+"\n "+head()+" "+data(),
			draw("$TTL 1d", "$ttl 77 ; c", "$ORIGIN Sub", "$ORIGIN b.test.", "$ORIGIN @", " \t"),
			fmt.Sprintf("$GENERATE %s %s.g%d %s %s", draw("1-2", "9-30/7", "255-256"), counter(), i, head(),
				fmt.Sprintf(draw("PTR h%s", `MX "10 %s.example."`, `TXT "a %s"`, `TXT "\"a %s\""`, `SRV "1 $ 3 %s"`), counter())),
		))
	}
	return strings.ReplaceAll(strings.Join(lines, "\n")+"\n", "\n", draw("\n", "\r\n"))
}

func TestGeneratedFilesAreReadAsBINDReadsThem(t *testing.T) {
	need(t, "named-compilezone")
	t.Parallel()
	random, dir := rand.New(rand.NewPCG(*readingSeed, 0)), t.TempDir()
	for range *readingRounds / 2 {
		text := generatedFile(random)
		theirs, said := compiledByBIND(t, dir, text)
		ours, err := zone.Load(strings.NewReader(text), "text")
		if theirs == nil || err != nil {
			t.Fatalf("%s\nHalden says %v, and BIND %s", text, err, said)
		}
		var got, want []string
		for name, records := range ours.All() {
			got = append(got, zone.Lines(name, records)...)
		}
		for name, records := range theirs {
			want = append(want, zone.Lines(name, records)...)
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Fatalf("%s\nis read as\n%s\nand by BIND as\n%s", text, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
}
