// Package script plays the conversations in a package's testdata. In such a file, a
// command begins at the margin, a comment with #, and what follows from a command is indented.
package script

import (
	"flag"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

var update = flag.Bool("update", false, "rewrite the conversations in testdata")

// Play runs each of testdata/*.txt as a subtest. begin sets the stage, and returns what
// obeys the words of one command. That writes to out, in lines that begin with four spaces.
func Play(t *testing.T, begin func(t *testing.T, out io.Writer) (obey func(words []string))) {
	for _, path := range testnet.Must(filepath.Glob("testdata/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			var got strings.Builder
			want, obey := string(testnet.Must(os.ReadFile(path))), begin(t, &got)
			for line := range strings.Lines(want) {
				if strings.HasPrefix(line, "    ") {
					continue
				}
				got.WriteString(line)
				if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
					obey(words)
				}
			}
			if *update {
				testnet.Must(0, os.WriteFile(path, []byte(got.String()), 0o644))
			} else if got.String() != want {
				t.Errorf("the conversation has changed; run with -update if that is meant:\n%s", &got)
			}
		})
	}
}
