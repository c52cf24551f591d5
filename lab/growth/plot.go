package growth

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

// A panel's size and its margins, in pixels.
const (
	width, height            = 480, 320
	left, right, top, bottom = 56, 130, 40, 44
)

const blue, orange, grey = "#1f6feb", "#d1600a", "#8b949e"

type point struct{ witnesses, value float64 }

// A series is a line. One that was not measured, but is there to compare with, has no dots.
type series struct {
	label, colour string
	guide         bool
	points        []point
}

// Plot draws the waits and the leader's messages against the number of witnesses, as SVG.
func Plot(runs []Run) []byte {
	of := func(kind string, value func(Run) float64) (points []point) {
		for _, r := range runs {
			if v := value(r); r.kind() == kind && v > 0 {
				points = append(points, point{float64(r.Scenario.Witnesses), v})
			}
		}
		return points
	}
	p99 := func(r Run) float64 { return float64(r.Publish.P99) / r.Floor }
	messages := of("simulated", func(r Run) float64 {
		if r.Messages == nil {
			return 0
		}
		return float64(r.Messages.Sent + r.Messages.Received)
	})
	var sizes []float64
	for _, r := range runs {
		sizes = append(sizes, float64(r.Scenario.Witnesses))
	}
	slices.Sort(sizes)
	sizes = slices.Compact(sizes)
	level := func(v float64) []point { return []point{{sizes[0], v}, {sizes[len(sizes)-1], v}} }
	var root []point
	for _, p := range messages {
		root = append(root, point{p.witnesses, messages[0].value * math.Sqrt(p.witnesses/messages[0].witnesses)})
	}

	b := new(bytes.Buffer)
	fmt.Fprintf(b, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", 2*width, height)
	fmt.Fprintln(b, `<rect width="100%" height="100%" fill="white"/>`)
	panel(b, 0, "The wait at p99, in floors", sizes,
		series{"the aim", grey, true, level(2)}, series{"the floor", grey, true, level(1)},
		series{"simulated", blue, false, of("simulated", p99)}, series{"processes", orange, false, of("processes", p99)})
	panel(b, width, "The leader's messages a statement", sizes,
		series{"the square root", grey, true, root}, series{"simulated", blue, false, messages})
	fmt.Fprintln(b, "</svg>")
	return b.Bytes()
}

// panel draws lines over a logarithmic axis of sizes.
func panel(b *bytes.Buffer, offset int, title string, sizes []float64, lines ...series) {
	most := 1.0
	for _, s := range lines {
		for _, p := range s.points {
			most = max(most, p.value)
		}
	}
	step := math.Pow(10, math.Floor(math.Log10(most)))
	if most < 3*step {
		step /= 2
	}
	most = (math.Floor(most/step) + 1) * step
	span := max(math.Log(sizes[len(sizes)-1]/sizes[0]), 1)
	x := func(witnesses float64) float64 { return left + (width-left-right)*math.Log(witnesses/sizes[0])/span }
	y := func(value float64) float64 { return height - bottom - (height-top-bottom)*value/most }
	text := func(x, y float64, anchor, colour string, words any) {
		fmt.Fprintf(b, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%v</text>`+"\n", x, y, anchor, colour, words)
	}

	fmt.Fprintf(b, `<g transform="translate(%d)">`+"\n", offset)
	text(left, top/2, "start", "black", title)
	text((left+width-right)/2, height-8, "middle", "black", "witnesses")
	for v := 0.0; v <= most; v += step {
		fmt.Fprintf(b, `<path d="M%d %.0fH%d" stroke="#eaeef2"/>`+"\n", left, y(v), width-right)
		text(left-8, y(v)+4, "end", "black", v)
	}
	for _, n := range sizes {
		text(x(n), height-bottom+18, "middle", "black", n)
	}
	for _, s := range lines {
		if len(s.points) == 0 {
			continue
		}
		path, dashes := "", "4"
		for _, p := range s.points {
			if path += fmt.Sprintf("%.0f,%.0f ", x(p.witnesses), y(p.value)); !s.guide {
				dashes = "none"
				fmt.Fprintf(b, `<circle cx="%.0f" cy="%.0f" r="3" fill="%s"/>`+"\n", x(p.witnesses), y(p.value), s.colour)
			}
		}
		fmt.Fprintf(b, `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5" stroke-dasharray="%s"/>`+"\n", path, s.colour, dashes)
		last := s.points[len(s.points)-1]
		text(x(last.witnesses)+8, y(last.value)+4, "start", s.colour, s.label)
	}
	fmt.Fprintln(b, "</g>")
}
