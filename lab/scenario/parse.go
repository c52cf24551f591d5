package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
)

// Load reads and parses a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.dir = filepath.Dir(path)
	return s, nil
}

// Parse parses a scenario, and fills in what it leaves out. An error names the
// field at fault, such as faults[2].who.count.
func Parse(data []byte) (*Scenario, error) {
	s := &Scenario{Authorities: 3, Interval: 1000, Network: Network{RTT: "none"}}
	if err := DecodeStrictly(data, s); err != nil {
		return nil, err
	}
	if s.Threshold == 0 {
		s.Threshold = (s.Witnesses*7 + 9) / 10
	}
	if err := s.Check(); err != nil {
		return nil, err
	}
	return s, nil
}

// DecodeStrictly is json.Unmarshal for files that people write: it refuses
// unknown fields, and its errors give a field's whole path or a line's number.
func DecodeStrictly(data []byte, into any) error {
	var raw json.RawMessage
	if err := json.Unmarshal(data, &raw); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return err
	}
	return decode(raw, reflect.ValueOf(into).Elem(), "")
}

func decode(raw json.RawMessage, v reflect.Value, path string) error {
	wrong := func(want string) error {
		return fmt.Errorf("%s: want %s, not %.40s", orTop(path), want, raw)
	}
	switch v.Kind() {
	case reflect.Struct:
		var members map[string]json.RawMessage
		if json.Unmarshal(raw, &members) != nil {
			return wrong("an object")
		}
		fields := map[string]reflect.Value{}
		for field, value := range v.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if field.IsExported() {
				fields[name] = value
			}
		}
		for _, name := range slices.Sorted(maps.Keys(members)) {
			inner := strings.TrimPrefix(path+"."+name, ".")
			field, ok := fields[name]
			if !ok {
				return fmt.Errorf("%s: unknown field; %s may have %s", inner, orTop(path),
					strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
			}
			if err := decode(members[name], field, inner); err != nil {
				return err
			}
		}
	case reflect.Slice:
		var items []json.RawMessage
		if json.Unmarshal(raw, &items) != nil {
			return wrong("a list")
		}
		v.Set(reflect.MakeSlice(v.Type(), len(items), len(items)))
		for i, item := range items {
			if err := decode(item, v.Index(i), fmt.Sprintf("%s[%d]", path, i)); err != nil {
				return err
			}
		}
	default:
		if json.Unmarshal(raw, v.Addr().Interface()) != nil {
			return wrong(describe(v.Type()))
		}
	}
	return nil
}

func orTop(path string) string {
	if path == "" {
		return "the file"
	}
	return path
}

func describe(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Pointer:
		return describe(t.Elem())
	case reflect.Map:
		return "an object in which each value is " + describe(t.Elem())
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "a string"
	case reflect.Float64:
		return "a number"
	default:
		return "a whole number"
	}
}
