package internal_test

import (
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/guard"
	"halden.example/halden/internal/ops/config"
)

func TestTheManualListsExactlyTheConfigurationKeys(t *testing.T) {
	for _, c := range []struct {
		config   any
		page     string
		headings []string
	}{
		{config.Witness{}, "configuration.md", []string{"Every node", "A witness"}},
		{config.Replica{}, "configuration.md", []string{"Every node", "A replica"}},
		{guard.Config{}, "guard.md", []string{"Its file"}},
	} {
		have := keysOf(reflect.TypeOf(c.config), "")
		listed := keysListed(t, c.page, c.headings)
		for _, key := range have {
			if !slices.Contains(listed, key) {
				t.Errorf("%T has the key %s: add it to docs/%s, under one of %q", c.config, key, c.page, c.headings)
			}
		}
		for _, key := range listed {
			if !slices.Contains(have, key) {
				t.Errorf("docs/%s lists the key %s, which %T does not have", c.page, key, c.config)
			}
		}
	}
}

// keysOf returns the TOML keys of a struct. One in a table is written TABLE.KEY.
func keysOf(table reflect.Type, prefix string) (keys []string) {
	for field := range table.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		value := field.Type
		if value.Kind() == reflect.Slice {
			value = value.Elem()
		}
		switch {
		case !field.IsExported() || name == "-":
		case field.Anonymous:
			keys = append(keys, keysOf(value, prefix)...)
		case value.Kind() == reflect.Struct:
			keys = append(keys, keysOf(value, prefix+name+".")...)
		default:
			keys = append(keys, prefix+name)
		}
	}
	return keys
}

var firstColumn = regexp.MustCompile("(?m)^\\| (`.*?`) \\|")

// keysListed returns what the tables under some headings of a page have as code in their first column.
func keysListed(t *testing.T, page string, headings []string) (keys []string) {
	text, err := os.ReadFile("../docs/" + page)
	if err != nil {
		t.Fatal(err)
	}
	for _, heading := range headings {
		_, section, _ := strings.Cut(string(text), "## "+heading+"\n")
		section, _, _ = strings.Cut(section, "\n## ")
		for _, row := range firstColumn.FindAllStringSubmatch(section, -1) {
			cell := strings.ReplaceAll(row[1], "`", "")
			keys = append(keys, strings.Split(cell, ", ")...)
		}
	}
	return keys
}
