package doctor

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/status"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness"
)

// stalled is far longer than any fail-over takes.
const stalled = 10 * time.Second

const onEvidence = `save /evidence, and check it with "halden verify"`

// remedies says what to do about each thing that keeps a witness from signing.
var remedies = map[witness.Refusal]string{
	witness.NotListed:  "it signs once a roster that lists it is in office; if its keys were changed, restart it",
	witness.CatchingUp: "wait: it is fetching the log",
	witness.Starting:   "wait: it signs once two thirds of the peers that it asks have answered, and the replicas have the addresses of a threshold",
	witness.SittingOut: `wait: that ends about 12 statements after its start, if the log moves; if it never will, see "halden witness end-sit-out --help"`,
	witness.DiskFailed: "free some space, or replace the disk",
}

func (e *exam) ownURL() string {
	address := e.config.HTTP
	if host, port, err := net.SplitHostPort(address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		address = net.JoinHostPort("localhost", port)
	}
	return "http://" + address
}

// status reads the node's own /status into s.
func (e *exam) status(ctx context.Context, s any) error {
	request, err := http.NewRequestWithContext(ctx, "GET", e.ownURL()+"/status", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(s)
}

func (e *exam) checkProcess(ctx context.Context) Finding {
	var w node.WitnessStatus
	var r node.ReplicaStatus
	status, judge := any(&w), func() Finding { return e.judgeWitness(&w) }
	if e.isReplica {
		status, judge = &r, func() Finding { return judgeReplica(&r) }
	}
	if err := e.status(ctx, status); err != nil {
		return found(Bad, "no node answers at %s", e.config.HTTP).fix("start it; if it stops, the last line of its log says why")
	}
	if e.isReplica && r.Name != core.Replica(e.config.Advertise) {
		return e.anotherNode(string(r.Name))
	}
	return judge()
}

func (e *exam) anotherNode(name string) Finding {
	return found(Bad, "another node, %q, serves at %s", name, e.config.HTTP).fix("give this one another address as http")
}

func (e *exam) judgeWitness(s *node.WitnessStatus) Finding {
	if s.Role != "witness" || e.name() != "" && s.Name != e.name() {
		return e.anotherNode(s.Name)
	}
	e.running = true
	switch {
	case s.Evidence > 0:
		return found(Bad, "it holds evidence that the authority cheated").fix(onEvidence)
	case e.present != nil && s.Generation < e.present.Generation:
		return found(Bad, "it has only got to roster %d, and may not know the keys of the others", s.Generation).
			fix(`if this lasts, save the output of "halden roster fetch" as %s, and restart it`, e.config.LaterRosterFile())
	case s.Obstacle == witness.DiskFailed || s.Hindrance == witness.DiskFailed:
		return found(Bad, "it cannot write: %s", s.Trouble).fix("%s", remedies[witness.DiskFailed])
	case s.Hindrance == witness.SittingOut:
		return found(Note, "it is not listed yet and has lost its record, so a handover does not count it as ready").
			fix(`it sits out for about 12 statements after the handover; if that waits for it, and this key has never signed, see "halden witness end-sit-out --help"`)
	case s.CutOff && s.Obstacle == witness.NotListed && !e.isProposed:
		return found(Note, "it runs, and no other node answers it").fix("none will until the authority proposes a roster that lists it")
	case s.CutOff:
		return found(Bad, "it is at statement %d, and has heard no other node for over 20 s", s.Head).fix("Check that UDP gets in and out.")
	case s.Obstacle != "":
		return found(Note, "it is at statement %d, and does not sign yet: %s", s.Head, s.Obstacle).fix("%s", remedies[s.Obstacle])
	case s.Forgetful:
		return found(Note, "it signs, but may have lost drafts or orders, and so keeps none for the authority").
			fix(`wait: a leader readmits it within seconds, if the log moves; if it never will, see "halden witness end-sit-out --help"`)
	case s.Stopped:
		return found(Note, "it has been at statement %d for over 20 s", s.Head).fix("If other witnesses are further on, check the way to the authority.")
	case s.Alarm:
		return found(Note, "statement %d has been pending for %.0f s", s.Published+1, s.PendingFor.Seconds()).
			fix("keep the witness running: too few others are signing, or the authority is holding the certificate back")
	}
	return found(Good, "it is at statement %d, and has signed %d times since it started", s.Head, s.Signed)
}

func judgeReplica(s *node.ReplicaStatus) Finding {
	switch {
	case s.Evidence > 0:
		return found(Bad, "it holds evidence against the authority").fix("%s; the key may be stolen", onEvidence)
	case s.Leader == "":
		return found(Bad, "no replica leads, and this one reaches %d witnesses of the %d that it needs", s.Reachable, s.Threshold).
			fix("%s", cmp.Or(s.Problem, "one replica that a threshold of witnesses answer is enough; only the first start takes all in authorities"))
	case s.Problem != "":
		return found(Bad, "it cannot lead, because %s", s.Problem)
	case s.Reachable < s.Threshold:
		return found(Bad, "it reaches %d witnesses, and needs %d", s.Reachable, s.Threshold).fix("check its network; if the other replicas say the same, call the operators")
	case s.StalledMS > stalled.Milliseconds():
		return found(Bad, "the log has stood at statement %d for %d s", s.Head, s.StalledMS/1000).
			fix("too few of the witnesses that it reaches can sign: ask the operators to run \"halden doctor\"")
	case s.Primary != nil && s.Primary.Problem != "":
		return found(Bad, "the log is up to %d s behind the hidden primary, and %s", s.Primary.BehindMS/1000, s.Primary.Problem)
	}
	return found(Good, "it is at statement %d, and reaches %d witnesses, of which it needs %d", s.Head, s.Reachable, s.Threshold)
}

// checkStatus adds what "halden status" would say of a replica whose process is sound.
func (e *exam) checkStatus(ctx context.Context) Finding {
	var s node.ReplicaStatus
	if e.status(ctx, &s) != nil || judgeReplica(&s).Verdict != Good {
		return found(Skipped, "see to the process first")
	}
	return judgeStatus(&s)
}

func judgeStatus(s *node.ReplicaStatus) Finding {
	troubles, verdict := status.TroublesOf(*s), Note
	if troubles == nil {
		return found(Good, "all is well")
	}
	if s.ZoneFault != "" || !s.SignaturesExpire.IsZero() && s.SignaturesExpire.Before(time.Now()) {
		verdict = Bad
	}
	return found(verdict, "it needs attention").fix("%s", strings.Join(troubles, " "))
}
