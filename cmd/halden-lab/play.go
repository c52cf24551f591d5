package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// playFlags are the flags of every command that takes a scenario file.
type playFlags struct {
	data      string
	witnesses int
	duration  float64
	reboot    bool

	notes []string // how the flags made the scenario differ from its file
}

func (f *playFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.data, "data", "", "the `folder` with root-zone/ and rtt/ (default: a built-in zone and distance model)")
	flags.IntVar(&f.witnesses, "witnesses", 0, "play with `N` witnesses; the threshold and the faults' counts follow")
	flags.Float64Var(&f.duration, "duration", 0, "play for this many `seconds`")
	// It plays the harder restore, under which amnesia has an outage of 20 s. It is off because a scenario's rollback is
	// only a kill and an old data folder. Give it as well after a change to the signing record or the sit-out. See
	// journal/bugs/F130-restored-disks-stop-the-log.md.
	flags.BoolVar(&f.reboot, "reboot", false, "make every rollback one across a boot, which a witness's mirror does not outlast")
}

// load reads a scenario file, and changes it as the flags say.
func (f *playFlags) load(path string) (*scenario.Scenario, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if f.witnesses != 0 && f.witnesses != s.Witnesses {
		f.notes = append(f.notes, fmt.Sprintf("resized from the file's %d witnesses to %d", s.Witnesses, f.witnesses))
		s.Resize(f.witnesses)
	}
	if d := scenario.Seconds(f.duration); d != 0 && d != s.Duration {
		f.notes = append(f.notes, fmt.Sprintf("played for %g s instead of the file's %g", d, s.Duration))
		s.Duration = d
	}
	if f.reboot {
		f.notes = append(f.notes, "every rollback was across a boot")
		for i := range s.Faults {
			s.Faults[i].Reboot = s.Faults[i].Do == scenario.Rollback
		}
	} else if s.RestoresWithinABoot() {
		f.notes = append(f.notes, "witnesses that were rolled back kept the mirrors of their signing records; --reboot takes those too")
	}
	return s, s.Check()
}

// conclude saves a report in dir and prints its summary.
func conclude(cmd *cobra.Command, r *report.Report, dir string) error {
	if err := r.Save(dir); err != nil {
		return err
	}
	r.Summarize(cmd.OutOrStdout())
	fmt.Fprintf(cmd.OutOrStdout(), "\nSee report.html and report.json in %s.\n", dir)
	if r.Failed() {
		return errFailed
	}
	return nil
}
