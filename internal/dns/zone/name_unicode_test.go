package zone

import (
	"reflect"
	"strings"
	"testing"
)

func TestAUnicodeNameWithAQuoteOrAnEscapeIsRefused(t *testing.T) {
	for _, edit := range []string{`add n. 60 CNAME "рф."`, `add n. 60 RP иван\.петров.рф. .`, "add n. 60 CNAME a\uff3c046б.", "add n. 60 CNAME рф.\u00a0"} {
		if _, err := ParseEdits(strings.NewReader(edit)); err == nil {
			t.Errorf("%s is taken", edit)
		}
	}
}

func TestTheServersOfAHIPRecordAreNames(t *testing.T) {
	const record = "add n. 60 HIP 2 200100107B1A74DF365639CC39F1D578 AwEAAQ== a. "
	typed, err := ParseEdits(strings.NewReader(record + "рф."))
	if want, _ := ParseEdits(strings.NewReader(record + "xn--p1ai.")); err != nil || !reflect.DeepEqual(typed, want) {
		t.Errorf("%v, %v", typed, err)
	}
}
