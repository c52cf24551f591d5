package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/internal/ops/dev"
)

func init() {
	var o dev.Options
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole network on this machine",
		Long: `Start three replicas of an authority and a number of witnesses, each in its own
process, and print every statement as it is published. 70% of the witnesses must
sign. A node that you kill stays dead, and DIR/nodes.json says how to start it
again. Given the same DIR, the network resumes the same log.`,
		Example: `  halden dev
  halden dev --witnesses 2000 --dir /tmp/halden --listen 127.0.0.1:8080`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cmd.Flags().Changed("witnesses") && o.Witnesses < 1 {
				return errors.New("--witnesses must be at least 1")
			}
			if o.Dir == "" {
				if o.Dir, err = os.MkdirTemp("", "halden-dev-"); err != nil {
					return err
				}
				defer os.RemoveAll(o.Dir)
			}
			return runDev(cmd.Context(), cmd.OutOrStdout(), o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Witnesses, "witnesses", 0, fmt.Sprintf("how many witnesses (default %d, or as many as the folder has)", dev.DefaultWitnesses))
	flags.StringVar(&o.Dir, "dir", "", "the `folder` for keys, data and logs (default a temporary one)")
	flags.StringVar(&o.Listen, "listen", "", "the HTTP `address` of the first replica (default "+dev.DefaultListen+", if it is free)")
	flags.StringVar(&o.Zone, "zone", "", "the zone `file` of a new log (default a small example)")
	flags.DurationVar(&o.Interval, "interval", time.Second, "the time between statements")
	// Off by default: Node.Profile in package config says why, and when to give it.
	flags.BoolVar(&o.Profile, "profile", false, "serve /debug/pprof/ on every node")
	root.AddCommand(cmd)
}

func runDev(ctx context.Context, out io.Writer, o dev.Options) error {
	began := time.Now()
	o.Say = func(progress string) { fmt.Fprintln(out, "Starting:", progress) }
	n, err := dev.Start(o)
	if err != nil {
		return err
	}
	defer n.Stop()
	witnesses := len(n.Witnesses)
	fmt.Fprintf(out, "Started %d replicas and %d witnesses, of which %d must sign, in %s\n", len(n.Replicas), witnesses, n.Roster.Threshold, n.Dir)

	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	entries := make(chan *client.Entry)
	go func() { stop(watchDev(watching, n, began, entries)) }()

	const stallTimeout = 10 * time.Second
	silence := time.NewTimer(3*stallTimeout + o.Interval)
	var ended []dev.Exit
	for first := true; ; {
		select {
		case <-watching.Done():
			if ctx.Err() != nil {
				return nil
			}
			return context.Cause(watching)
		case exit := <-n.Exits:
			if first && !exit.Killed {
				return fmt.Errorf("%s %d did not start: %s", exit.Role, exit.Index, exit.Reason)
			}
			if ctx.Err() == nil {
				fmt.Fprintf(out, "%s %d has ended: %s\n", exit.Role, exit.Index, exit.Reason)
				ended = append(ended, exit)
				if len(n.Exits) > 0 {
					continue // count once for all that have ended together
				}
				if shortage := n.Shortage(ended); shortage != "" {
					fmt.Fprintln(out, shortage)
				}
			}
		case <-silence.C:
			fmt.Fprintf(out, "Nothing is being published. That takes one replica and %d witnesses; the first replica's log is %s\n",
				n.Roster.Threshold, dev.LogOf(n.Replicas[0]))
		case e := <-entries:
			if first {
				if err := n.WriteNodes(); err != nil {
					return err
				}
				fmt.Fprintf(out, devHints, n.Replicas[0].URL, n.RosterFile, n.TokenFile, n.Dir, program(), strings.Join(replicaURLs(n), ","))
				first = false
			}
			silence.Reset(stallTimeout + o.Interval)
			changes := ""
			if len(e.Payload) > 0 {
				changes = fmt.Sprintf(", with %d bytes of changes", len(e.Payload))
			}
			fmt.Fprintf(out, "%s statement %d cosigned by %d of %d witnesses%s\n",
				e.Time().Format(time.TimeOnly), e.Number, e.Certificate.Aggregate.Signers.Count(), witnesses, changes)
		}
	}
}

const devHints = `
The status page is at %[1]s/, and metrics at %[1]s/metrics. Each of the three replicas serves the same pages.
Things to try, in another terminal:
  curl %[1]s/checkpoint
  %[5]s lookup example --roster %[2]s --server %[6]s
  %[5]s follow --roster %[2]s --server %[6]s
  echo 'add demo. 3600 NS a.nic.example.' | %[5]s submit --token-file %[3]s --server %[6]s
  kill a few of the processes in %[4]s/nodes.json

`

// program returns what to type for this program, which "go run" keeps off the path.
func program() string {
	self, err := os.Executable()
	if err != nil {
		return "halden"
	}
	if onPath, err := exec.LookPath("halden"); err == nil {
		if target, _ := filepath.EvalSymlinks(onPath); target == self {
			return "halden"
		}
	}
	return self
}

func replicaURLs(n *dev.Network) (urls []string) {
	for _, m := range n.Replicas {
		urls = append(urls, m.URL)
	}
	return urls
}

// watchDev sends every statement from the first that this run has published.
func watchDev(ctx context.Context, n *dev.Network, began time.Time, entries chan<- *client.Entry) error {
	servers := replicaURLs(n)
	// The first replica is the one that people are about to be sent to.
	front, err := client.New(client.Config{Roster: n.Roster, Servers: servers[:1]})
	if err != nil {
		return err
	}
	head, err := front.Head(ctx)
	for ; err != nil || head.Time().Before(began); head, err = front.Head(ctx) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(50 * time.Millisecond)
	}
	c, err := client.New(client.Config{Roster: n.Roster, Servers: servers})
	if err != nil {
		return err
	}
	for follower := c.FollowFrom(head.Number); ; {
		e, err := follower.Next(ctx)
		if err != nil {
			return err
		}
		select {
		case entries <- e:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
