package setup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// BIND answers for one name from the NSEC record of another, even from one with a TTL of 0, and a light resolver cannot check
// those records. The setting against that must be in the operator's own options block, so setup puts it there.

const bindAsks = " synth-from-dnssec no; /* for halden */"

var (
	bindOptions   = regexp.MustCompile(`(?m)^[ \t]*options\s*\{`)
	bindInclude   = regexp.MustCompile(`\binclude\s+"([^"]+)"`)
	bindSynthesis = regexp.MustCompile(`\bsynth-from-dnssec\s+"?(\w+)`)
	bindComment   = regexp.MustCompile(`"[^"\n]*"|(?s:/\*.*?\*/)|//.*|#.*`) // or a string, in which none begins
)

// withoutComments puts spaces in their place, so that the rest stays where it is.
func withoutComments(text []byte) []byte {
	return bindComment.ReplaceAllFunc(text, func(found []byte) []byte {
		if found[0] == '"' {
			return found
		}
		return bytes.Repeat([]byte(" "), len(found))
	})
}

// optionsBlock returns what stands between that block's braces. A setting elsewhere holds only for its view.
func optionsBlock(settings []byte) []byte {
	block, depth := settings[bindOptions.FindIndex(settings)[1]:], 1
	for i, c := range block {
		switch c {
		case '{':
			depth++
		case '}':
			depth--
		}
		if depth == 0 {
			return block[:i]
		}
	}
	return block
}

// readBINDFiles adds a file to those that are read, and all that it includes. One that cannot be read is left to BIND's own check.
func (m Machine) readBINDFiles(path string, read fileSet) {
	text, err := os.ReadFile(m.path(path))
	if err != nil || read[path] != nil {
		return
	}
	read[path] = text
	for _, included := range bindInclude.FindAllSubmatch(withoutComments(text), -1) {
		if next := string(included[1]); filepath.IsAbs(next) {
			m.readBINDFiles(next, read)
		}
	}
}

// setBINDOptions adds to a BIND's files the one with its options block, with [bindAsks] only if one of the zones is light.
func (m Machine) setBINDOptions(s DNSServer, zones []zonePlan, files fileSet) error {
	if s.Name != "bind" {
		return nil
	}
	isNeeded := slices.ContainsFunc(zones, func(z zonePlan) bool { return z.Light && !z.Closed })
	read, optionsFile, isSet := fileSet{}, "", false
	m.readBINDFiles(s.config, read)
	for path, text := range read {
		if changed := files[path]; changed != nil {
			text = changed
		}
		if bytes.Contains(text, []byte(bindAsks)) {
			text = bytes.ReplaceAll(text, []byte(bindAsks), nil)
			files[path] = text
		}
		read[path] = text
		settings := withoutComments(text)
		if bindOptions.Match(settings) {
			optionsFile, isSet = path, bindSynthesis.Match(optionsBlock(settings))
		}
		for _, setting := range bindSynthesis.FindAllSubmatch(settings, -1) {
			if isNeeded && !slices.Contains([]string{"no", "false", "0"}, string(setting[1])) {
				return fmt.Errorf("a light resolver needs \"synth-from-dnssec no\": change that setting in %s", path)
			}
		}
	}
	if !isNeeded || isSet {
		return nil
	}
	if optionsFile == "" {
		return fmt.Errorf("a light resolver needs \"options { synth-from-dnssec no; };\": add that to %s", s.config)
	}
	text := read[optionsFile]
	end := bindOptions.FindIndex(withoutComments(text))[1]
	files[optionsFile] = slices.Concat(text[:end], []byte(bindAsks), text[end:])
	return nil
}
