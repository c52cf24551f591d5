package runner

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"path/filepath"
	"time"

	"halden.example/halden/lab/load"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

func (r *run) planUpgrades() (err error) {
	switch {
	case !r.Upgrades():
		return nil
	case r.Halden == "" || r.NewHalden == "":
		return errors.New("this scenario upgrades nodes: name both builds, with --halden and --new-halden, or use lab/upgrade/run")
	case r.Does(scenario.Lie, scenario.Skew):
		return errors.New("a node that may lie or keep a wrong clock is the lab's build, and so cannot be upgraded")
	}
	r.NewHalden, err = filepath.Abs(r.NewHalden)
	return err
}

func (r *run) program(build scenario.Build) string {
	if build == scenario.New {
		return r.NewHalden
	}
	return r.Halden
}

// watchVersion asks the leader twice a second which version of the protocol it speaks,
// if the scenario has upgrades.
func (r *run) watchVersion(ctx context.Context) {
	last := 0
	for at := time.Duration(0); r.Upgrades() && at < r.End(); at += time.Second / 2 {
		if load.SleepUntil(ctx, r.start.Add(at)) != nil {
			return
		}
		var status struct {
			Leading bool `json:"leading"`
			Version int  `json:"version"`
		}
		body, err := load.Get(ctx, http.DefaultClient, r.fleet.processes[r.load.Leader()].URL+"/status", time.Second/2)
		if err == nil && json.Unmarshal(body, &status) == nil && status.Leading && status.Version != last {
			last = status.Version
			seen := math.Round(10*time.Since(r.start).Seconds()) / 10
			r.versions = append(r.versions, report.Version{At: seen, Version: last})
			r.say("%7.2f s  the leader speaks version %d", seen, last)
		}
	}
}
