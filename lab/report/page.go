package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"

	"halden.example/halden/lab/scenario"
)

//go:embed page.html
var pageText string

// A chart maps the run to the page's pictures, which share one axis of time.
// The template calls its methods.
type chart struct {
	*Report
	Lines []line
}

const (
	left, width           = 60.0, 920.0
	top, waitHeight       = 10.0, 280.0
	signersHeight         = 120.0
	shortest, longest     = 10.0, 30_000.0 // milliseconds, on a logarithmic scale
	laneHeight, charWidth = 16.0, 6.0
)

func (r *Report) page() ([]byte, error) {
	var page bytes.Buffer
	err := template.Must(template.New("page").Parse(pageText)).Execute(&page, chart{r, r.lines()})
	return page.Bytes(), err
}

// X places a time, in seconds.
func (c chart) X(at float64) float64 {
	return round(left + width*min(max(at/(c.Scenario.Duration.D()+c.Scenario.Interval.D()).Seconds(), 0), 1))
}

// WaitY places a wait. One that is off the scale sits at its edge.
func (chart) WaitY(m Millis) float64 {
	share := math.Log(min(max(float64(m), shortest), longest)/shortest) / math.Log(longest/shortest)
	return round(top + waitHeight*(1-share))
}

// CountY places a number of witnesses.
func (c chart) CountY(n int) float64 {
	return round(top + signersHeight*(1-float64(n)/float64(c.Scenario.Witnesses)))
}

// TickWidth is the distance between two ticks.
func (c chart) TickWidth() float64 { return c.X(c.Scenario.Interval.D().Seconds()) - left }

// Waits lists the waits that get a line.
func (chart) Waits() []Millis { return []Millis{10, 30, 100, 300, 1000, 3000, 10_000, 30_000} }

// Class says how a tick is drawn.
func (chart) Class(t Tick) string {
	switch {
	case !t.Covered:
		return "uncovered"
	case t.Wait > Of(scenario.Deadline):
		return "late"
	}
	return "served"
}

// Times lists round numbers of seconds for the axis.
func (c chart) Times() (times []float64) {
	duration := float64(c.Scenario.Duration)
	step := math.Pow(10, math.Floor(math.Log10(duration/2)))
	if duration/step < 6 {
		step /= 2
	}
	for i := 0.0; i*step <= duration; i++ {
		times = append(times, round(i*step))
	}
	return times
}

// A bar draws a fault.
type bar struct {
	X, Y, Width  float64
	Label, Title string
}

// Bars lays the faults out in lanes. Those that repeat often share one lane and one label.
func (c chart) Bars() (bars []bar) {
	type lane struct {
		label    string
		occupied float64
	}
	var lanes []lane
	for _, f := range c.Faults {
		b := bar{X: c.X(f.From), Label: fmt.Sprintf("%s %d", f.Do, f.Victims)}
		if f.How != "" {
			b.Label = fmt.Sprintf("%s %d", f.How, f.Victims)
		}
		if f.Replica {
			b.Label += " of the replicas"
		}
		b.Width, b.Title = left+width-b.X, fmt.Sprintf("%s, from %g s", b.Label, f.From)
		if f.Until != nil {
			b.Width, b.Title = max(c.X(*f.Until)-b.X, 1), fmt.Sprintf("%s to %g s", b.Title, *f.Until)
		}
		end := b.X + max(b.Width, charWidth*float64(len(b.Label)))
		i := slices.IndexFunc(lanes, func(l lane) bool { return l.label == b.Label && l.occupied > b.X })
		if i >= 0 {
			b.Label, lanes[i].occupied = "", end
		} else {
			if i = slices.IndexFunc(lanes, func(l lane) bool { return l.occupied <= b.X }); i < 0 {
				i, lanes = len(lanes), append(lanes, lane{})
			}
			lanes[i] = lane{label: b.Label, occupied: end}
		}
		b.Y = laneHeight * float64(i)
		bars = append(bars, b)
	}
	return bars
}

// BarsHeight is the room that the bars need.
func (c chart) BarsHeight() (height float64) {
	for _, b := range c.Bars() {
		height = max(height, b.Y+laneHeight)
	}
	return height
}
