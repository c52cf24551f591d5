// Review records what a Halden network serves to clients of its own, and checks
// that record against the promises. It shares no code with Halden: see README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"halden.example/review/check"
	"halden.example/review/record"
)

const usage = `usage: review record --out FILE (--dir DIR | --replicas URL,… [--witnesses URL,…] [--token-file FILE])
       review check [--record FILE] [--history DIR] [--roster FILE] [--audits DIR] [--faults FILE]
each command takes --help; the exit status is 1 if a promise was broken, and 2 after any other failure`

var errBroken = errors.New("a promise was broken")

func main() {
	err := errors.New(usage)
	if len(os.Args) > 1 && os.Args[1] == "record" {
		err = runRecord(os.Args[2:])
	} else if len(os.Args) > 1 && os.Args[1] == "check" {
		err = runCheck(os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		if err == errBroken {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

func runRecord(args []string) error {
	var c record.Config
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	out := flags.String("out", "", "the `file` to write")
	dir := flags.String("dir", "", "the `folder` of halden dev, or the --out of halden-lab run; waits for its nodes.json")
	flags.Func("replicas", "the replicas' `URLs`, in order, with commas", record.List(&c.Replicas))
	flags.Func("witnesses", "the witnesses' `URLs`, in the roster's order, with commas", record.List(&c.Witnesses))
	flags.StringVar(&c.TokenFile, "token-file", "", "the `file` with the authority's token")
	// Off by default: Client.PlainHTTP in package writeapi says why, and when to give it.
	flags.BoolVar(&c.PlainHTTP, "plain-http", false, "send the token to another host even without TLS")
	flags.Float64Var(&c.Writes, "writes", 2, "changes a second; 0 for none")
	flags.Float64Var(&c.Reads, "reads", 20, "requests a second to random nodes, besides following")
	flags.StringVar(&c.Name, "name", "lab-guest.", "the one `name` that is changed, in lower case")
	// With it DNS servers take each change, so that the last hop is checked. It is off because the lab does not allow it.
	// Give it with --dns. The gain was not measured, and there is no journal entry.
	flags.BoolVar(&c.Advance, "advance", false, "advance the serial with each change, which the lab does not allow")
	// It checks one more refusal. It is off because older releases take that change. Give it when every replica runs this
	// one. The gain was not measured, and there is no journal entry.
	flags.BoolVar(&c.Rare, "rare", false, "also try NS at a wildcard with a limited token, which older releases allow")
	flags.IntVar(&c.Flood, "flood", 0, "send this `number` of changes at once, every 25 s")
	flags.IntVar(&c.Crowd, "crowd", 0, "have this `number` of small changes confirmed, at 2,000 a second, and then end")
	flags.StringVar(&c.Resolver, "resolver", "", "the `URL` of a halden resolver's --http")
	flags.StringVar(&c.DNS, "dns", "", "the `address` of the DNS server that it feeds, which must allow AXFR")
	flags.StringVar(&c.Unbound, "unbound", "", "that server's control `socket`, if it is an Unbound, which gives no transfers")
	flags.StringVar(&c.Primary, "primary", "", "change the zone at the hidden primary at this `address`, which signs it")
	flags.StringVar(&c.Liar, "liar", "", "be a cache that lies, at this `address`")
	flags.DurationVar(&c.WriteFor, "write-for", 0, "how long to make new changes (default: to the end)")
	flags.DurationVar(&c.For, "for", 0, "how long to record (default: until interrupted, or the lab's run is over)")
	flags.Parse(args)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *dir != "" {
		if err := c.Attach(ctx, *dir); err != nil {
			return err
		}
	}
	if *out == "" || len(c.Replicas) == 0 {
		return errors.New(usage)
	}
	file, err := os.Create(*out)
	if err != nil {
		return err
	}
	return errors.Join(record.Run(ctx, c, file), file.Close())
}

func runCheck(args []string) error {
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	recorded := flags.String("record", "", "a `file` of review record")
	history := flags.String("history", "", "the lab's history `folder`")
	roster := flags.String("roster", "", "the first roster's `file`, unless there is a history")
	audits := flags.String("audits", "", "a `folder` that has witness-N/audit.log")
	faults := flags.String("faults", "", "a `file` like the lab's faults.jsonl, unless there is a history")
	policy := flags.String("policy", "", "the `file` of the resolver's policy")
	clients := flags.String("clients", "", "a `folder` with what halden follow and halden monitor printed")
	var needs []string
	flags.Func("need", "fail unless checks of these `kinds` were made, with commas, and hyphens for spaces", record.List(&needs))
	// It spares a run with two releases false alarms. It is off because it excuses answers that this release must not
	// give. Give it only for a run of an upgrade. The gain was not measured, and there is no journal entry.
	mixed := flags.Bool("mixed", false, "replicas also ran the release before")
	flags.Parse(args)

	s, err := check.Load(*roster, *history, *recorded, *audits)
	if err == nil && *faults != "" {
		err = s.LoadFaults(*faults)
	}
	if err == nil && *policy != "" {
		s.Policy, err = check.LoadPolicy(*policy)
	}
	if err == nil && *clients != "" {
		err = s.LoadClients(*clients)
	}
	if err != nil {
		return err
	}
	s.Mixed = *mixed
	r, err := check.Check(s)
	if err != nil {
		return err
	}
	for _, kind := range needs {
		r.Need(kind)
	}
	if r.Print(os.Stdout); len(r.Violations) > 0 {
		return errBroken
	}
	return nil
}
