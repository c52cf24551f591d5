package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/ops/alert"
)

// oracleFlags are those of the commands that can read a private log.
type oracleFlags struct {
	oracles []string
	passKey string
}

func (f *oracleFlags) addOracleFlags(cmd *cobra.Command) {
	listVar(cmd.Flags(), &f.oracles, "oracle", "for a private log, the `URL` of the registry's oracle (may be repeated)")
	// With it not even a first run takes a key that the registry has swapped in for a moment. It is off because the id must come
	// from elsewhere, and changes with the key. Give it to a command that has no --state. See journal/reading-a-private-log.md.
	cmd.Flags().StringVar(&f.passKey, "pass-key", "", "the `id` of the private log's key for passes, and after a comma that of an announced one, for a first run (default: the key that is in use)")
}

func (f *oracleFlags) checkOracleFlags() error {
	if f.passKey != "" && len(f.oracles) == 0 {
		return errors.New("--pass-key is for a private log: give --oracle too")
	}
	for text := range strings.SplitSeq(f.passKey, ",") {
		id, err := hex.DecodeString(text)
		if f.passKey != "" && (err != nil || len(id) != 16) {
			return fmt.Errorf("--pass-key takes 32 hexadecimal digits, not %.40q", text)
		}
	}
	for _, url := range f.oracles {
		err := alert.CheckURL("--oracle", url)
		if err != nil {
			return err
		}
		if strings.ContainsAny(url, `"'\$`) { // a unit would not take them as they are
			return errors.New(`--oracle has a quote, a \ or a $: write that with % and two digits`)
		}
	}
	return nil
}

// ownersRoom is enough for the longest list of a monitor under several keys, so that it never drops a pass.
const ownersRoom = 4_000_000

// reader returns nil for a public log. The store and the HTTP client may be nil.
func (f *oracleFlags) reader(store client.Store, web *http.Client, room int) (*reader.Reader, error) {
	err := f.checkOracleFlags()
	if err != nil || len(f.oracles) == 0 {
		return nil, err
	}
	return reader.New(reader.Config{Oracle: &private.Oracle{URLs: f.oracles, HTTP: web}, Store: store, FirstKey: strings.ToLower(f.passKey), Room: room})
}

// withReader runs a command that ends soon, with a reader that is nil for a public log. It stores what the reader has learned.
func (f *oracleFlags) withReader(store client.Store, run func(*reader.Reader) error) error {
	r, err := f.reader(store, nil, ownersRoom)
	if err != nil {
		return err
	}
	err = run(r)
	if outside, ok := errors.AsType[*client.OutsideError](err); ok && r == nil && reader.CheckKind(nil, outside.Zone) != nil {
		return reader.ErrNeedsOracle
	}
	if r == nil {
		return err
	}
	if isAlarm(err) {
		err = exitError{statusChanged, fmt.Errorf("ALARM: %w", err)}
	}
	return errors.Join(err, r.Save())
}

// isAlarm reports whether the registry keeps a name of its private log from being read.
func isAlarm(err error) bool {
	_, withheld := errors.AsType[*reader.WithheldError](err)
	_, hasStatus := errors.AsType[exitError](err)
	return !hasStatus && (withheld || errors.Is(err, private.ErrUnreadable) || errors.Is(err, private.ErrUnannounced) || errors.Is(err, private.ErrOtherZone))
}
