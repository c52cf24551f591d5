package deploy

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// startPartialForwarder starts a server that answers for the names below "child", and refuses all others. It returns a statement that names it.
func (s *site) startPartialForwarder() string {
	address := testport.Free()
	runBIND(s.t, address, "recursion no; dnssec-validation no; notify no;",
		fmt.Sprintf(`zone %q { type primary; file %q; };`, s.child(), write(s.t, s.path("child"), "@ 1 SOA . . 1 1 1 1 1\n@ 1 NS .\n* 1 TXT forwarded\n")))
	return fmt.Sprintf("forwarders { 127.0.0.1 port %s; };", portOf(address))
}

func (s *site) child() string { return "child." + strings.TrimPrefix(s.apex, ".") }

func (s *site) askChild() string { return dig(s.address, "+cd", "+time=1", "a."+s.child(), "TXT") }

// wantAlarm puts a partial forwarder in the place of some of BIND's file, and fails if /readyz succeeds while that answers.
func (s *site) wantAlarm(replaced string) {
	file := s.path("etc/halden/bind.conf")
	write(s.t, file, adapt(s.t, file, replaced, s.startPartialForwarder()))
	s.serve("", "")
	awaitText(s.t, "forwarded", s.askChild)
	eventually(s.t, func() error {
		if said := s.ready(); strings.HasPrefix(said, "serving") {
			s.t.Errorf("the forwarder answers, and /readyz says: %s", said)
		} else if !strings.Contains(said, "forward") {
			return errors.New(said)
		}
		return nil
	})
}

func atEachBIND(t *testing.T, test func(*testing.T, *site)) {
	need(t, "named", "named-checkconf", "dig", "ldns-signzone")
	t.Parallel()
	for _, apex := range []string{".", "tld."} {
		t.Run(apex, func(t *testing.T) {
			t.Parallel()
			test(t, newSite(t, "bind", apex))
		})
	}
}

// F1254
func TestNotReadyWhileAViewsForwarderAnswersForSomeNames(t *testing.T) {
	atEachBIND(t, func(t *testing.T, s *site) { s.wantAlarm("forwarders { };") })
}

// F1254
func TestBINDDoesNotStartWithoutItsEmptyListOfForwarders(t *testing.T) {
	atEachBIND(t, func(t *testing.T, s *site) {
		for _, file := range [][]byte{BIND(s.apex), LightBIND(s.apex)} {
			path := write(t, s.path("named.conf"), string(file))
			s.run("named-checkconf", path)
			if out, err := output("named-checkconf", write(t, path, adapt(t, path, "forwarders { };", ""))); err == nil {
				t.Errorf("BIND takes the file: %s", out)
			}
		}
	})
}

// F1254: the options' forwarders get no question. The view's own get none either, or BIND does not start.
func TestAnOperatorsViewIncludesAllOrNothing(t *testing.T) {
	atEachBIND(t, func(t *testing.T, s *site) {
		file, forwarders := s.path("etc/halden/bind.conf"), s.startPartialForwarder()
		shipped := string(must(os.ReadFile(file)))
		withView := func(own string) string {
			return write(t, file, fmt.Sprintf("view own { match-recursive-only yes; %s include %q; };\n%s", own, s.path("etc/halden/bind-view.conf"), shipped))
		}
		if out, err := output("named-checkconf", withView(forwarders)); s.apex != "." {
			must(out, err)
		} else if withView(""); !strings.Contains(out, "'forwarders' redefined") {
			t.Errorf("BIND takes a view that forwards the root: %s", out)
		}
		s.serve("", forwarders)
		awaitText(t, "serving", s.ready)
		awaitText(t, "cosigned", s.ask("first"))
		if answer := s.askChild(); strings.Contains(answer, "forwarded") {
			t.Error(answer)
		}
	})
}

// F1254: with both statements taken out, BIND asks the copy whatever the forwarder refuses.
func TestNotReadyWhileBINDTriesAForwarderFirst(t *testing.T) {
	prereq.Long(t)
	atEachBIND(t, func(t *testing.T, s *site) {
		file := s.path("etc/halden/bind.conf")
		write(t, file, adapt(t, file, "forward only; forwarders { };", s.startPartialForwarder()))
		s.serve("", "")
		// Only the pauses after a success count, so a slow start or a slow test adds nothing.
		const pause = 100 * time.Millisecond
		var ready time.Duration
		for end, said := time.Now().Add(time.Minute), ""; !strings.Contains(said, "sends questions around it"); time.Sleep(pause) {
			if said = s.ready(); strings.HasPrefix(said, "serving") {
				ready += pause
			}
			if ready > 5*time.Second || time.Now().After(end) {
				t.Fatalf("after %v of success, /readyz says: %s", ready, said)
			}
		}
		t.Log("/readyz succeeded for ", ready)
		awaitText(t, "forwarded", s.askChild)
		s.neverReadyFor(7 * time.Second)
	})
}

func TestReadyHoweverBINDMinimises(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, options := range []string{"", "qname-minimization off;", "qname-minimization strict;", "max-ncache-ttl 3;"} {
		t.Run(options, func(t *testing.T) {
			atEachBIND(t, func(t *testing.T, s *site) {
				s.serve("", options+s.startPartialForwarder())
				awaitText(t, "serving", s.ready)
				for range 100 {
					if time.Sleep(100 * time.Millisecond); strings.Contains(s.ready(), "around it") {
						t.Fatal(s.ready())
					}
				}
			})
		})
	}
}

func TestBugReadyWhileTheOperatorSendsSomeNamesElsewhere(t *testing.T) {
	if knownbug.Open(t, "F1254", "the forwarder answers, and /readyz says: serving") {
		return
	}
	need(t, "named", "dig", "ldns-signzone")
	s, first := newSite(t, "bind", "."), "match-recursive-only yes;"
	file := s.path("etc/halden/bind.conf")
	write(t, file, adapt(t, file, first, first+`zone "child" { type forward; `+s.startPartialForwarder()+"};"))
	s.serve("", "")
	awaitText(t, "forwarded", s.askChild)
	s.neverReadyFor(10 * time.Second)
}

// neverReadyFor fails the test if /readyz succeeds within that time.
func (s *site) neverReadyFor(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if said := s.ready(); strings.HasPrefix(said, "serving") {
			s.t.Fatalf("the forwarder answers, and /readyz says: %s", said)
		}
	}
}
