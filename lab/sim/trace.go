package sim

import (
	"fmt"
	"log/slog"
	"reflect"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/history"
)

// note adds a line to the trace, if there is one. Times are since the world
// began, and a line says when the scenario's time 0 is.
func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) labels(nodes []int) (labels []history.Node) {
	for _, id := range nodes[:min(len(nodes), 40)] {
		labels = append(labels, w.nodes[id].label())
	}
	return labels
}

func (w *world) traceMessage(n *node, verb string, peer *node, m wire.Message) {
	if w.trace == nil {
		return
	}
	text := "garbage"
	if _, hashed := w.trace.(hashedTrace); hashed && wire.KindOf(m) != nil {
		text = string(wire.Encode(m))
	} else if m != nil {
		v := reflect.ValueOf(m).Elem()
		text = v.Type().Name() + describe(v)
	}
	w.note("  %s %s %s: %s", n, verb, peer, text)
}

// describe renders a message briefly: without the fields that are zero, and
// with only the start of hashes and the length of bytes.
func describe(v reflect.Value) string {
	switch x := v.Interface().(type) {
	case cosign.Stamp:
		return fmt.Sprintf("%d/%.8s@%.3f", x.Number, x.Statement, float64(x.Time-unix(0))/1000)
	case wire.Round:
		return fmt.Sprintf("%d@%.3f", x.Number, float64(x.Time-unix(0))/1000)
	case wire.Contact:
		return x.Name
	case cosign.Hash:
		return x.String()[:8]
	case []byte:
		if c, err := cosign.PeekCheckpoint(x); err == nil {
			return fmt.Sprintf("of %d", c.Number)
		}
		return fmt.Sprintf("%dB", len(x))
	}
	var parts []string
	switch v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() && !value.IsZero() {
				parts = append(parts, field.Name+"="+describe(value))
			}
		}
		return "{" + strings.Join(parts, " ") + "}"
	case reflect.Slice:
		for i := range min(v.Len(), 12) {
			parts = append(parts, describe(v.Index(i)))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case reflect.Array:
		return "…"
	}
	return fmt.Sprint(v.Interface())
}

// logger returns a log that writes into the trace.
func (w *world) logger(n *node) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logLines{n}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(groups []string, a slog.Attr) slog.Attr {
			if len(groups) == 0 && a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type logLines struct{ n *node }

func (l logLines) Write(line []byte) (int, error) {
	l.n.world.note("%s logs %s", l.n, strings.TrimSpace(string(line)))
	return len(line), nil
}
