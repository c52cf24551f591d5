package wire

import (
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"strings"
	"testing"
)

// releasedAs gives a field that has been renamed the place that it was released with.
var releasedAs = strings.NewReplacer(
	"PassOn.Lodge.", "PassOn.",
	"Draft.Ballot.Count", "Draft.Ballot", "Drafts.Ballot.Count", "Drafts.Ballot", "Lodged.Nonce", "Lodged.Inquired",
)

// fill gives every field a value that depends only on its place, so that a new field
// changes no other. A flag is set if its name is that of the one asked for.
func fill(v reflect.Value, place, flag string) (flags []string) {
	n := 1 + crc32.ChecksumIEEE([]byte(releasedAs.Replace(place)))%100
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			flags = append(flags, fill(v.Field(i), place+"."+v.Type().Field(i).Name, flag)...)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fallthrough
	case reflect.Array:
		return fill(v.Index(0), place, flag)
	case reflect.String:
		v.SetString(fmt.Sprint(n))
	case reflect.Bool:
		v.SetBool(place == flag)
		return []string{place}
	default:
		v.Set(reflect.ValueOf(n).Convert(v.Type()))
	}
	return flags
}

// Decode ignores what follows the last field, so a field that was moved or put in between
// would often be misread, and not refused. testdata/frozen.txt has each kind as it was
// released, and again with each of its flags set. -update only adds lines to it.
func TestReleasedMessagesOnlyGrowAtTheEnd(t *testing.T) {
	const path = "testdata/frozen.txt"
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	frozen := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, encoding, _ := strings.Cut(strings.TrimSpace(line), " ")
		frozen[name] = encoding
	}
	for _, k := range Kinds() {
		for _, name := range append([]string{k.Name}, fill(reflect.ValueOf(k.New()).Elem(), k.Name, "")...) {
			m := k.New()
			fill(reflect.ValueOf(m).Elem(), k.Name, name)
			now := fmt.Sprintf("%x", Encode(m))
			switch then, released := frozen[name]; {
			case !released && *update:
				text = fmt.Appendln(text, name, now)
			case !released:
				t.Errorf("%s is new: run go test ./internal/protocol/wire -update", name)
			case !strings.HasPrefix(now, then):
				t.Errorf("the last release would misread %s (see README.md):\nit was %s\nit is  %s", name, then, now)
			}
			delete(frozen, name)
		}
	}
	for name := range frozen {
		t.Errorf("%s is gone: take it out of %s only if no release since the version Oldest sends it", name, path)
	}
	if *update {
		if err := os.WriteFile(path, text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
