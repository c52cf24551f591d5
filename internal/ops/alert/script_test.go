package alert

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAScriptThatAnEditorHasSpoiltIsRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]string{"#!/bin/sh\r\ncat\r\n": "CRLF", "\ufeff#!/bin/sh\ncat\n": "byte-order mark"} {
		path := filepath.Join(t.TempDir(), "page-me")
		if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
			t.Fatal(err)
		}
		if _, err := Program(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
