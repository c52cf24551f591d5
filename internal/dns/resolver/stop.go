package resolver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/store/disk"
)

// A resolver that has seen a lie stays stopped until a person decides. While either of
// these files is in its folder, it does not start.
const (
	stoppedFile  = "stopped"  // says why, in words
	evidenceFile = "evidence" // two certificates, for "halden verify"
)

// A CheatError reports a valid certificate that honest witnesses would not have
// made. No server can cause one: it takes the authority and many witnesses.
type CheatError struct{ error }

func (e *CheatError) Unwrap() error { return e.error }

// checkNotStopped returns a [*CheatError] if an earlier process ended with one.
func (r *Resolver) checkNotStopped() error {
	for _, name := range []string{stoppedFile, evidenceFile} {
		if _, err := disk.ReadFile(r.folder, name); err == nil {
			return &CheatError{fmt.Errorf("this resolver has caught the authority cheating, and stays stopped: keep %s, and see \"On evidence\" in docs/resolver.md",
				filepath.Join(r.config.Data, name))}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// stop ends all serving, and returns a [*CheatError] once the lie is on disk. It waits
// for a disk that fails, because the next process would know nothing of the lie.
func (r *Resolver) stop(ctx context.Context, lie error) error {
	r.stopped.Store(true)
	if fork, ok := errors.AsType[*client.ForkError](lie); ok && fork.Evidence != nil {
		if err := disk.WriteFile(r.folder, evidenceFile, fork.Evidence.Bytes()); err != nil {
			lie = fmt.Errorf("%w; the evidence could not be stored (%v), so here it is:\n%s", lie, err, fork.Evidence.Bytes())
		} else {
			lie = fmt.Errorf("%w; the evidence is in %s, for \"halden verify\"", lie, filepath.Join(r.config.Data, evidenceFile))
		}
	} else if ok && fork.Proof() != nil {
		lie = fmt.Errorf("%w; these are the certificates:\n%s", lie, fork.Proof())
	}
	var complained time.Time
	for last := false; ; last = !sleep(ctx, time.Second) {
		err := disk.WriteFile(r.folder, stoppedFile, fmt.Appendln(nil, lie))
		if err != nil && time.Since(complained) > repeatEvery {
			r.config.Log.Error("cannot record that the authority has cheated; still trying, so do not restart", "lie", lie, "reason", err)
			complained = time.Now()
		}
		if err == nil || last {
			return &CheatError{lie}
		}
	}
}
