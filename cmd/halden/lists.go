package main

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"

	"halden.example/halden/internal/userfile"
)

// A list is a flag that may be repeated. Commas and line breaks part its items, so "$(cat names)" gives every line.
type list struct{ items *[]string }

func listVar(flags *pflag.FlagSet, items *[]string, name, usage string) *[]string {
	flags.Var(list{items}, name, usage)
	return items
}

func (l list) Set(text string) error {
	for item := range strings.FieldsFuncSeq(userfile.PlainLines([]byte(text)), func(r rune) bool { return r == ',' || r == '\n' }) {
		if item = strings.TrimSpace(item); strings.HasPrefix(item, "#") || strings.ContainsAny(item, " \t") {
			return errors.New("an item has a space or begins with #: part the items by commas or line breaks, and leave comments out")
		} else if item != "" {
			*l.items = append(*l.items, item)
		}
	}
	return nil
}

func (l list) String() string { return strings.Join(*l.items, ",") }
func (list) Type() string     { return "strings" }
