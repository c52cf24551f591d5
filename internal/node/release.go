package node

import (
	"runtime/debug"
	"time"
)

// Number is this release's version. The newest heading of CHANGELOG.md has the same, and deploy/release reads it here.
const Number = "0.9.0"

// release is set by deploy/release, so that a program has the version of its package.
var release string

// Release returns [Number], followed by the time and the id of the commit if the build knows them.
func Release() string {
	if release != "" {
		return release
	}
	build, ok := debug.ReadBuildInfo()
	if !ok {
		return Number
	}
	return releaseOf(build.Settings)
}

// releaseOf spells a build's version as deploy/release does.
func releaseOf(settings []debug.BuildSetting) string {
	values := map[string]string{}
	for _, s := range settings {
		values[s.Key] = s.Value
	}
	committed, err := time.Parse(time.RFC3339, values["vcs.time"])
	if err != nil {
		return Number
	}
	commit := values["vcs.revision"]
	name := Number + "+" + committed.UTC().Format("20060102150405") + "." + commit[:min(len(commit), 12)]
	if values["vcs.modified"] == "true" {
		name += ".dirty"
	}
	return name
}
