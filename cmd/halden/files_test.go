package main

import (
	"os"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding/unicode"
)

func init() { scriptCommands["save-as"] = scriptSaveAs }

// "save-as FORM FILE..." writes FILE.FORM, as an editor would or by mistake.
func scriptSaveAs(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args[1:] {
		text, path, err := ts.ReadFile(name), ts.MkAbs(name+"."+args[0]), error(nil)
		switch crlf := strings.ReplaceAll(text, "\n", "\r\n"); args[0] {
		case "crlf":
			text = crlf
		case "cr":
			text = strings.ReplaceAll(text, "\n", "\r")
		case "bom":
			text = "\ufeff" + crlf
		case "utf16":
			text, err = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
		case "bare16":
			text, err = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().String(text)
		case "cut":
			text = strings.TrimSuffix(text, "\n")
		case "huge":
			defer func() { ts.Check(os.Truncate(path, 6<<30)) }()
		default:
			ts.Fatalf("%s is no form", args[0])
		}
		ts.Check(err)
		ts.Check(os.WriteFile(path, []byte(text), 0o600))
	}
}
