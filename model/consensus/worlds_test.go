//go:build !race

// A search shares nothing with another, so the race detector could only make it seven times slower.

package consensus

import (
	"flag"
	"testing"
)

var (
	large = flag.Bool("large", false, "try every state of the slow worlds too, and walk the vast ones at length")
	walks = flag.Uint64("walks", 60_000, "how many walks that is")
)

var (
	// Of four witnesses, a draft needs as many keepers as a claim needs answers.
	four = roster{size: 4, liars: 1, threshold: 3, lodgesWith: 3}
	// Of five it needs fewer, as with a panel.
	five = roster{size: 5, liars: 1, threshold: 4, lodgesWith: 3}
	// Two liars are too many for that panel, and not for the threshold: as are 501 to 799 of 2,000.
	fiveWithTwoLiars = roster{size: 5, liars: 2, threshold: 4, lodgesWith: 3}
	fourWithNoLiar   = roster{size: 4, threshold: 3, lodgesWith: 3}
	// One witness stands for a threshold, where only the replicas and the order of the steps matter.
	one = roster{size: 1, threshold: 1, lodgesWith: 1}
)

// An effort says when a world's every state is tried. Otherwise it gets random walks.
type effort int

const (
	quick effort = iota // always
	slow                // with -large
	vast                // never
)

type scene struct {
	effort
	world
	reaches sight
}

var scenes = map[string]scene{
	"claims":                   {quick, world{roster: four, numbers: 1, maxClaims: 3, certificates: true}, 0},
	"panel":                    {quick, world{roster: five, numbers: 1, maxClaims: 3}, 0},
	"renewal":                  {quick, world{roster: four, numbers: 1, maxClaims: 3, renewals: true}, lodgedWhileRenewing},
	"pipeline":                 {quick, world{roster: four, numbers: 2, maxClaims: 2, certificates: true}, adoptedPipeline | strandedDraft | lodgedOutOfOrder},
	"pipeline-of-three-claims": {slow, world{roster: four, numbers: 2, maxClaims: 3}, adoptedPipeline | strandedDraft},
	"pipeline-on-a-panel":      {vast, world{roster: five, numbers: 2, maxClaims: 2, maxWritten: 1, orders: refusal}, adoptedPipeline | refusalOfDrafted},

	"orders":              {quick, world{roster: four, numbers: 1, maxClaims: 2, maxWritten: 1, orders: revocation | refusal}, strayBehindBar | refusalOfDrafted},
	"hiding":              {slow, world{roster: four, numbers: 1, maxClaims: 3, maxWritten: 2, orders: refusal}, hiddenDraft | overtakenOrder},
	"hiding-and-renewals": {slow, world{roster: four, numbers: 1, maxClaims: 3, maxWritten: 1, orders: revocation, renewals: true}, hiddenDraft | strayBehindBar | lodgedWhileRenewing},

	"hand-down":               {quick, world{roster: four, standbys: 3, numbers: 1, maxClaims: 1, maxHandDowns: 1, maxRestarts: 1}, successorStampsAdopted},
	"two-hand-downs":          {slow, world{roster: four, standbys: 3, numbers: 1, maxClaims: 1, maxHandDowns: 2}, secondSuccessorStamps},
	"hand-down-and-claim":     {slow, world{roster: four, standbys: 2, numbers: 1, maxClaims: 2, maxHandDowns: 1, renewals: true}, successorStampsAdopted | lodgedWhileRenewing},
	"hand-down-of-a-pipeline": {slow, world{roster: four, standbys: 3, numbers: 2, maxClaims: 1, maxHandDowns: 1}, adoptedPipeline},
	"hand-down-of-orders":     {slow, world{roster: four, standbys: 3, numbers: 1, maxClaims: 1, maxHandDowns: 1, maxWritten: 1, orders: refusal}, successorHasOrders},
	"union":                   {slow, world{roster: four, standbys: 3, soundReplicas: true, numbers: 1, maxClaims: 1, maxHandDowns: 1, orders: revocation}, revocationFromReplica},
	"union-and-strays":        {slow, world{roster: four, standbys: 3, soundReplicas: true, numbers: 1, maxClaims: 1, maxHandDowns: 2, orders: revocation}, revocationFromReplica | strayBehindBar},
	"union-and-claims":        {vast, world{roster: four, standbys: 3, soundReplicas: true, numbers: 1, maxClaims: 3, orders: revocation}, revocationFromReplica | strayBehindBar},

	"resumed-lodging":  {slow, world{roster: one, standbys: 3, numbers: 1, maxClaims: 2, maxHandDowns: 2, deliveries: true, loneRivals: true}, resumedLodging | secondSuccessorStamps},
	"resumed-pipeline": {quick, world{roster: one, standbys: 1, numbers: 2, maxClaims: 2, maxHandDowns: 1, deliveries: true, loneRivals: true}, resumedLodging | strandedDraft},

	"repeat":           {quick, world{roster: four, standbys: 1, maxClaims: 3, maxWritten: 1, orders: revocation | repeat}, voidRevocation},
	"repeat-and-union": {vast, world{roster: four, standbys: 3, soundReplicas: true, numbers: 1, maxClaims: 3, maxWritten: 2, orders: revocation | repeat}, voidRevocation | revocationFromReplica},
	"change-of-key":    {vast, world{roster: four, standbys: 2, changingKey: true, maxClaims: 3, maxWritten: 2, maxRestarts: 2, orders: refusal}, passedOver},

	"handover":                  {quick, world{roster: four, replaced: 1, numbers: 1, maxClaims: 2, maxWritten: 1, orders: revocation | withdrawal}, adoptedHandover | ordersCrossHandover},
	"handover-to-strangers":     {slow, world{roster: four, replaced: 3, numbers: 1, maxClaims: 2, maxWritten: 1, orders: revocation | withdrawal}, adoptedHandover | ordersCrossHandover},
	"handover-and-three-claims": {slow, world{roster: four, replaced: 3, numbers: 1, maxClaims: 3, maxWritten: 1, orders: revocation}, adoptedHandover | ordersCrossHandover},
	"handover-and-loss":         {slow, world{roster: four, replaced: 3, numbers: 1, maxClaims: 2, maxWritten: 1, maxLosses: 1, orders: revocation}, readmission | ordersCrossHandover},
	"handover-and-withdrawal":   {vast, world{roster: four, replaced: 3, numbers: 1, maxClaims: 2, maxWritten: 2, orders: withdrawal}, adoptedHandover},
	"handover-and-hand-down":    {vast, world{roster: four, replaced: 3, standbys: 2, numbers: 1, maxClaims: 1, maxHandDowns: 1, maxWritten: 2, orders: withdrawal}, adoptedHandover},
	"beyond-a-handover":         {vast, world{roster: four, replaced: 3, numbers: 2, maxClaims: 3, maxWritten: 3, orders: revocation}, nextRosterStamps},

	"loss":                  {quick, world{roster: four, numbers: 1, maxClaims: 2, maxWritten: 1, maxLosses: 1, orders: revocation}, readmission},
	"loss-and-three-claims": {slow, world{roster: four, numbers: 1, maxClaims: 3, maxWritten: 1, maxLosses: 1}, readmission},
	"two-losses":            {slow, world{roster: four, numbers: 1, maxClaims: 2, maxWritten: 1, maxLosses: 2, orders: revocation}, readmission | tooManyForgot},
	"unnoticed-loss":        {slow, world{roster: fourWithNoLiar, numbers: 1, maxClaims: 2, maxWritten: 1, maxLosses: 1, unnoticed: true, orders: refusal}, refusalOfDrafted},

	"many-liars":                    {quick, world{roster: fiveWithTwoLiars, numbers: 1, maxClaims: 2, maxWritten: 1, orders: revocation}, 0},
	"many-liars-and-sound-replicas": {quick, world{roster: fiveWithTwoLiars, standbys: 3, soundReplicas: true, numbers: 1, maxClaims: 2}, 0},
	"many-liars-and-a-minority":     {vast, world{roster: fiveWithTwoLiars, standbys: 3, numbers: 1, maxClaims: 2, maxWritten: 1, maxRestarts: 1, orders: revocation}, strayBehindBar},
	"many-liars-and-one-replica":    {vast, world{roster: fiveWithTwoLiars, standbys: 1, numbers: 1, maxClaims: 2, maxWritten: 1, maxRestarts: 1, orders: revocation}, strayBehindBar},

	"resumed-replica": {vast, world{roster: four, standbys: 3, resumed: true, maxClaims: 2, maxHandDowns: 1, maxWritten: 2, maxRestarts: 1, orders: refusal}, successorHasOrders},

	"everything":                 wide(four, 1, false),
	"everything-with-strangers":  wide(four, 3, true),
	"everything-on-a-panel":      wide(five, 2, false),
	"everything-with-many-liars": wide(fiveWithTwoLiars, 1, true),
}

func wide(o roster, replaced int, soundReplicas bool) scene {
	reaches := everything
	if soundReplicas {
		reaches &^= hiddenDraft // two of three have any draft that a witness has, so every later leader adopts it
	}
	return scene{vast, world{
		roster: o, replaced: replaced, standbys: 3, numbers: maxNumbers, orders: revocation | refusal | withdrawal,
		maxClaims: 4, maxHandDowns: 2, maxWritten: 6, maxLosses: 3, maxRestarts: 3,
		renewals: true, deliveries: true, certificates: true, soundReplicas: soundReplicas,
	}, reaches}
}

// promises returns those that a world must keep. Beyond the liars that a panel allows for, and without
// sound replicas, those are few. The limits show that the rest do break.
func (s scene) promises() breach {
	const always = lostOrder | publishedTwice | brokenChain
	switch {
	case s.resumed:
		return always
	case !s.panelFails() || s.soundReplicas:
		return ^breach(0)
	default:
		return always | publishedBarred
	}
}

func TestPromisesHold(t *testing.T) {
	t.Parallel()
	for name, s := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.rules = design
			var v verdict
			how, thorough := "states, which is all", true
			switch {
			case s.effort == vast && *large:
				how, v = "steps of walks", s.walk(s.promises(), *walks)
			case *large || s.effort == quick:
				v = s.search(s.promises())
			default:
				how, thorough, v = "steps of walks", false, s.walk(s.promises(), 300)
			}
			if v.broken != 0 {
				t.Fatalf("%v:\n%s", v.broken, s.story(s.shorten(v.moves, v.broken)))
			}
			if missed := s.reaches &^ v.seen; thorough && missed != 0 {
				t.Errorf("it never happens that %v", missed)
			}
			t.Logf("%-38s holds  in %8d %s", name, v.states, how)
		})
	}
}
