// Package trial switches experiments on, by the words in HALDEN_TRIAL.
package trial

import (
	"os"
	"strings"
)

func on(word string) bool { return strings.Contains(os.Getenv("HALDEN_TRIAL"), word) }

// The experiments.
var (
	Batch   = on("batch")   // one sendmmsg for 64 packets
	Points  = on("points")  // remember decoded signatures, and a message's point
	Panel   = on("panel")   // ask the holders' panel only if the nearest fail
	Symbols = on("symbols") // pause once a small segment has come
	Reports = on("reports") // relays of near groups report late
)
