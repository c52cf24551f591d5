package report

import (
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
)

// A Machine is where a run was played.
type Machine struct {
	CPU       string `json:"cpu"`
	Cores     int    `json:"cores"`
	MemoryGiB int    `json:"memory_gib"`
	System    string `json:"system"`
	Go        string `json:"go"`
}

// ThisMachine describes the machine that runs the program.
func ThisMachine() Machine {
	return Machine{
		CPU:       find("/proc/cpuinfo", `model name\s*: (.*)`),
		Cores:     runtime.NumCPU(),
		MemoryGiB: int(ReadNumber("/proc/meminfo", `MemTotal:\s*(\d+)`)+1<<19) >> 20,
		System:    strings.Join([]string{runtime.GOOS, find("/proc/sys/kernel/osrelease", `(\d+\.\d+)`), runtime.GOARCH}, " "),
		Go:        runtime.Version(),
	}
}

// commit names the source of the program. "go run" leaves that out of what it
// builds, but then the source is at hand.
func commit() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		settings := map[string]string{}
		for _, s := range info.Settings {
			settings[s.Key] = s.Value
		}
		if revision := settings["vcs.revision"]; revision != "" && settings["vcs.modified"] == "true" {
			return revision + "-dirty"
		} else if revision != "" {
			return revision
		}
	}
	out, err := exec.Command("git", "describe", "--always", "--dirty", "--abbrev=40", "--exclude=*").Output()
	if err != nil {
		return "unknown"
	}
	return strings.TrimSpace(string(out))
}
