package status

import (
	"fmt"
	"html"

	"halden.example/halden/internal/node"
)

// witnessPage needs no script and no second request. It takes the witness's name, the class and the words of its health, and its summary.
const witnessPage = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta http-equiv="refresh" content="5">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>%[1]s · Halden</title>
<style>
:root { color-scheme: light dark; }
body { max-width: 56em; margin: 2em auto; padding: 0 1em; font: 15px/1.6 sans-serif; }
pre { white-space: pre-wrap; }
[role=status] { padding: .5em 1em; border-radius: .5em; color: #fff; font-weight: 700; }
.good { background: #0c8370; } .warn { background: #a56a00; } .bad { background: #b3122a; }
</style>
<h1>%[1]s</h1>
<p role="status" class="%[2]s">%[3]s</p>
<pre>%[4]s</pre>
<p>This page is the witness’s own word; <code>halden follow</code> verifies.
<a href="checkpoint">Checkpoint</a> · <a href="roster">Roster</a> · <a href="evidence">Evidence</a> · <a href="metrics">Metrics</a></p>
</html>`

// WitnessPage returns a witness's status page, which says what "halden status" does.
func WitnessPage(w node.WitnessStatus) []byte {
	var s Summary
	s.witness(w)
	class, health := "good", "Signing"
	if s.Evidence {
		class, health = "bad", "There is proof that the authority’s key has cheated"
	} else if len(s.Troubles) > 0 {
		class, health = "warn", "Needs attention"
	}
	return fmt.Appendf(nil, witnessPage, html.EscapeString(w.Name), class, health, html.EscapeString(s.String()))
}
