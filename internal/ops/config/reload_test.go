package config

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/testkit/testnet"
)

func TestAFailedReadOfTheTokenIsNoRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret = "0123456789abcdef"
		path := filepath.Join(t.TempDir(), "token")
		write := func(text string) func() error { return func() error { return os.WriteFile(path, []byte(text), 0o600) } }
		if err := write(secret)(); err != nil {
			t.Fatal(err)
		}
		token := WatchToken(path, slog.New(slog.DiscardHandler))
		for _, c := range []struct {
			file    string
			make    func() error
			want    string
			unknown bool
		}{
			{"cannot be read", func() error { return os.Symlink(path, path) }, "", true},
			{"is a folder", func() error { return errors.Join(os.Mkdir(path, 0o755), os.Chmod(path, 0o755)) }, "", true},
			{"is open to others", func() error { return errors.Join(write(secret)(), os.Chmod(path, 0o644)) }, "", true},
			{"is back", write(secret), secret, false},
			{"is bad", write("short"), "", false},
			{"has gone", func() error { return nil }, "", false},
		} {
			os.Remove(path)
			if err := c.make(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(rereadAfter)
			if got, err := token(); got != c.want || (err != nil) != c.unknown {
				t.Errorf("the file %s: got %q, %v", c.file, got, err)
			}
		}
	})
}

func TestARevokedTokenStopsNoStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret = "0123456789abcdef"
		gone, emptied := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "token")
		testnet.Must(0, os.WriteFile(emptied, nil, 0o600))
		for _, path := range []string{gone, emptied} {
			token := WatchToken(path, slog.New(slog.DiscardHandler))
			if got := testnet.Must(token()); got != "" {
				t.Errorf("the token is %q", got)
			}
			testnet.Must(0, os.WriteFile(path, []byte(secret), 0o600))
			time.Sleep(rereadAfter)
			if got := testnet.Must(token()); got != secret {
				t.Errorf("after one is written, the token is %q", got)
			}
		}
	})
}
