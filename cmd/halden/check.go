package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/compare"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/watch"
	"halden.example/halden/snapshot"
)

func init() {
	var c checkCommand
	cmd := &cobra.Command{
		Use:   "check [NAME...]",
		Short: "Compare what the zone's DNS servers say with the log",
		Long: `Ask every address of the zone's own name servers for these names, and compare the
answers with the log. Either may be ahead of the other by --lag, so a difference takes
that long to be reported, or twice as long for a name that has just been edited.
It is saved with the log's proof, for "halden verify". The exit status is

  0  every server agrees with the log
  1  it could not check: a server did not answer, or the log could not be read
  2  a server gives something else than the log
  3  the authority has cheated

"halden monitor --dns" does the same all the time. docs/owners.md is the guide.`,
		Example: `  halden check bank.example --roster roster.txt --server https://nic.example
  halden check --sample 1000 --roster roster.txt --server https://nic.example`,
		RunE: c.run,
	}
	c.addTo(cmd)
	c.addDNSFlags(cmd)
	cmd.Flags().StringVar(&c.lists.NamesFile, "names", "", "also check the names in this `file`, one a line")
	cmd.Flags().UintVar(&c.sample, "sample", 0, "also check this `number` of the zone's delegations, drawn at random from a whole copy")
	cmd.Flags().StringVar(&c.folder, "save-in", ".", "the `folder` in which to save each difference")
	root.AddCommand(cmd)
}

// dnsFlags are those of the commands that ask the zone's DNS servers.
type dnsFlags struct {
	dnsServers []string
	lag        time.Duration
}

func (f *dnsFlags) addDNSFlags(cmd *cobra.Command) {
	listVar(cmd.Flags(), &f.dnsServers, "dns-server", "ask the DNS server at this `address`, in place of the zone's own (may be repeated)")
	cmd.Flags().DurationVar(&f.lag, "lag", compare.DefaultLag, "how far the DNS may be ahead of the log, or behind it")
}

func (f *dnsFlags) checker(c *client.Client) (*compare.Checker, error) {
	if f.lag < 0 || f.lag > time.Hour {
		return nil, errors.New("--lag must be from 0s to 1h")
	}
	checker := &compare.Checker{Maker: &proof.Maker{Client: c}, Lag: f.lag}
	for _, text := range f.dnsServers {
		server, err := compare.ParseServer(text)
		if err != nil {
			return nil, err
		}
		checker.Servers = append(checker.Servers, server)
	}
	return checker, nil
}

type checkCommand struct {
	readingFlags
	dnsFlags
	lists  watch.Lists
	sample uint
	folder string
}

func (c *checkCommand) run(cmd *cobra.Command, args []string) error {
	if len(args) == 0 && c.lists.NamesFile == "" && c.sample == 0 {
		return errors.New("give a NAME to check, --names or --sample")
	}
	if err := c.lists.Add(args); err != nil {
		return err
	}
	names, _, err := c.lists.Read()
	if err != nil {
		return err
	}
	reader, err := c.client(nil)
	if err != nil {
		return err
	}
	checker, err := c.checker(reader)
	if err != nil {
		return err
	}
	checker.MayFetchZone = true
	if names, err = c.withSample(cmd, reader, names); err != nil {
		return withEvidence(err)
	}
	result, err := checker.Check(cmd.Context(), names)
	if result == nil {
		return withEvidence(err)
	}
	err = errors.Join(err, errors.Join(result.Problems...))
	for _, e := range result.Differing {
		err = errors.Join(err, c.report(cmd, e))
	}
	if _, forked := errors.AsType[*client.ForkError](err); !forked && len(result.Differing) > 0 {
		return exitError{statusChanged, errors.Join(fmt.Errorf("the DNS differs from the log for %d of %d names", len(result.Differing), len(names)), err)}
	} else if err != nil {
		return withEvidence(err)
	}
	return show(cmd.OutOrStdout(), c.json, agreement{"agrees", len(result.Agreeing), result.Servers})
}

func (c *checkCommand) withSample(cmd *cobra.Command, reader *client.Client, names []snapshot.Name) ([]snapshot.Name, error) {
	if c.sample == 0 {
		return names, nil
	}
	whole, _, err := reader.Snapshot(cmd.Context())
	if err != nil {
		return nil, err
	}
	names = append(names, compare.Sample(whole, int(min(c.sample, uint(whole.Len()))))...)
	if len(names) == 0 {
		return nil, errors.New("the zone has no delegation")
	}
	return names, nil
}

// report prints a difference even if it cannot be saved.
func (c *checkCommand) report(cmd *cobra.Command, e monitor.Event) error {
	path := filepath.Join(c.folder, fmt.Sprintf("%.200s%d.proof", strings.Map(inFileName, e.Name), e.Number))
	err := config.MakeFolder(c.folder)
	if err == nil {
		err = config.WritePublic(path, []byte(e.File))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("saving the proof: %w\nSave these lines:\n%s", err, e.File), show(cmd.OutOrStdout(), c.json, e))
	}
	e.File = ""
	return show(cmd.OutOrStdout(), c.json, savedDifference{e, path})
}

// inFileName keeps a name in the log from choosing the folder.
func inFileName(r rune) rune {
	if strings.ContainsRune("abcdefghijklmnopqrstuvwxyz0123456789-.", r) {
		return r
	}
	return '_'
}

type savedDifference struct {
	monitor.Event
	Saved string `json:"saved"`
}

func (d savedDifference) String() string {
	return fmt.Sprintf("%v\nThe answers and the log's proof are saved in %s", d.Event, d.Saved)
}

type agreement struct {
	Kind    string `json:"kind"`
	Names   int    `json:"names"`
	Servers int    `json:"servers"`
}

func (a agreement) String() string {
	return fmt.Sprintf("the DNS agrees with the log (names: %d, servers: %d)", a.Names, a.Servers)
}
