package blinder

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// DetailsFile, in the data folder, has the blinder's log with all that may name a part of the zone.
const DetailsFile = "details.log"

// A discreetHandler keeps the zone out of the log, which is often sent to other machines. A message is always
// a constant. An attribute is passed on only if it is a number, a flag or a time, or is listed as harmless.
type discreetHandler struct {
	slog.Handler
	details slog.Handler // gets all of a line from which something was left out
}

var harmless = []string{"key", "server"}

func newDiscreetLog(public *slog.Logger, dir string) *slog.Logger {
	return slog.New(discreetHandler{public.Handler(), slog.NewTextHandler(&detailsWriter{path: filepath.Join(dir, DetailsFile)}, nil)})
}

func (h discreetHandler) Handle(ctx context.Context, whole slog.Record) error {
	public := slog.NewRecord(whole.Time, whole.Level, whole.Message, whole.PC)
	for a := range whole.Attrs {
		kind := a.Value.Kind()
		if slices.Contains(harmless, a.Key) || kind != slog.KindString && kind != slog.KindAny && kind != slog.KindGroup && kind != slog.KindLogValuer {
			public.AddAttrs(a)
		}
	}
	if public.NumAttrs() < whole.NumAttrs() {
		public.Add("details", DetailsFile)
		_ = h.details.Handle(ctx, whole) // a full disk must not silence the log
	}
	return h.Handler.Handle(ctx, public)
}

// WithAttrs and WithGroup add nothing, since that would pass by the filter.
func (h discreetHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h discreetHandler) WithGroup(string) slog.Handler      { return h }

// A detailsWriter appends to a file that only its owner can read. It keeps one older file.
type detailsWriter struct {
	mu   sync.Mutex
	path string
}

const maxDetails = 4 << 20

func (w *detailsWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if info, err := os.Stat(w.path); err == nil && info.Size() > maxDetails {
		_ = os.Rename(w.path, w.path+".old") // or else it grows
	}
	file, err := os.OpenFile(w.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Write(line)
}
