package phases

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/lab/history"
)

// A Story is what the replicas did during one slow tick, and the faults that began meanwhile.
type Story struct {
	At      float64  `json:"at_s"`
	Wait    float64  `json:"wait_ms"`
	Moments []Moment `json:"moments"`
}

// A Moment is one thing that happened, with its time since the tick.
type Moment struct {
	At   float64 `json:"at_ms"`
	What string  `json:"what"`
}

const (
	mostStories = 3
	// A story begins when the tick's marker is sent, or would be at the usual interval.
	storyLead = 500 * time.Millisecond
)

// stories tells of the first few ticks.
func (r *record) stories(ticks []ledTick) (stories []Story) {
	for _, t := range ticks[:min(len(ticks), mostStories)] {
		story := Story{At: t.At.Seconds(), Wait: millis(t.Wait)}
		tell := func(at time.Time, what string) {
			if since := at.Sub(t.time); -storyLead <= since && since <= t.Wait {
				story.Moments = append(story.Moments, Moment{millis(since), what})
			}
		}
		for _, s := range r.Strikes {
			tell(r.Start.Add(s.From), fmt.Sprintf("%s of %s", s.Fault.Title(), r.describe(s.Victims)))
		}
		for node := r.Scenario.Witnesses; node < r.Scenario.Nodes(); node++ {
			for _, e := range r.Timelines[node] {
				if r.isNews(t, node, e) {
					tell(e.At, fmt.Sprintf("%s %s %s", r.describe([]int{node}), e.Step, nameOf(e.Number, t)))
				}
			}
		}
		slices.SortStableFunc(story.Moments, func(a, b Moment) int { return cmp.Compare(a.At, b.At) })
		stories = append(stories, story)
	}
	return stories
}

// isNews leaves out later statements, the witnesses' answers, and the standbys' copies of what has been served.
func (r *record) isNews(t ledTick, node int, e timeline.Event) bool {
	if e.Step == timeline.Served {
		first, found := r.firstTo(e.Step, e.Number)
		return found && first == node && e.Number <= t.Number
	}
	return e.Number <= t.Number && len(e.Witnesses) == 0
}

// nameOf calls the tick's statement N.
func nameOf(number uint64, t ledTick) string {
	if number == t.Number {
		return "N"
	}
	return fmt.Sprint("N-", t.Number-number)
}

func (r *record) describe(nodes []int) string {
	if len(nodes) == 1 && r.Scenario.IsReplica(nodes[0]) {
		return string(history.Replica(nodes[0] - r.Scenario.Witnesses))
	}
	return fmt.Sprint(len(nodes))
}
