package main

import (
	"strings"
	"unicode"

	"github.com/spf13/pflag"
)

// A list is a flag that may be repeated. Commas, spaces and line breaks all part its items, so "$(cat names)" gives every line.
type list struct{ items *[]string }

func listVar(flags *pflag.FlagSet, items *[]string, name, usage string) *[]string {
	flags.Var(list{items}, name, usage)
	return items
}

func (l list) Set(text string) error {
	*l.items = append(*l.items, strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == '\ufeff' || unicode.IsSpace(r) })...)
	return nil
}

func (l list) String() string { return strings.Join(*l.items, ",") }
func (list) Type() string     { return "strings" }
