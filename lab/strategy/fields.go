package strategy

import (
	"reflect"
	"slices"
	"sort"
	"sync"

	"halden.example/halden/internal/protocol/wire"
)

// A Kind is a kind of message, with all that can be altered in it.
type Kind struct {
	*wire.Kind
	Fields []*Field // each before the fields inside it
}

// A Field is a place in a kind of message: a struct, a list or a plain value.
type Field struct {
	Path   string // such as Contact.Address; Names[] is every element of Names
	Name   string // the last part of the path
	Type   reflect.Type
	Parent *Field // nil at the top of the message

	kind  *Kind
	steps []int // from the message: the index of a struct's field, or inside
	limit func() int
}

// inside is the step into the elements of a list, or through a pointer.
const inside = -1

func (f *Field) String() string { return f.Path }

// Kinds lists every kind that package wire has registered.
var Kinds = func() (kinds []*Kind) {
	for _, registered := range wire.Kinds() {
		k := &Kind{Kind: registered}
		k.addMembers(reflect.TypeOf(k.New()).Elem(), nil, "", nil)
		kinds, kindByTag[k.Tag] = append(kinds, k), k
	}
	return kinds
}()

var kindByTag [256]*Kind

// KindOf returns the kind of m, or nil if no peer can send it.
func KindOf(m wire.Message) *Kind {
	if k := wire.KindOf(m); k != nil {
		return kindByTag[k.Tag]
	}
	return nil
}

func kindNamed(name string) *Kind {
	if i := slices.IndexFunc(Kinds, func(k *Kind) bool { return k.Name == name }); i >= 0 {
		return Kinds[i]
	}
	return nil
}

func (k *Kind) fromWitnesses() bool { return k.From&wire.Witnesses != 0 }

func (k *Kind) addMembers(typ reflect.Type, parent *Field, prefix string, steps []int) {
	for i := range typ.NumField() {
		if member := typ.Field(i); member.IsExported() {
			k.add(&Field{Path: prefix + member.Name, Name: member.Name, Type: member.Type, Parent: parent, steps: append(slices.Clip(steps), i)})
		}
	}
}

func (k *Kind) add(f *Field) {
	f.kind, f.limit = k, sync.OnceValue(f.findLimit)
	k.Fields = append(k.Fields, f)
	switch kind := f.Type.Kind(); {
	case kind == reflect.Struct:
		k.addMembers(f.Type, f, f.Path+".", f.steps)
	case kind == reflect.Pointer, isList(f.Type) && !isBytes(f.Type):
		k.add(&Field{Path: f.Path + "[]", Name: f.Name, Type: f.Type.Elem(), Parent: f, steps: append(slices.Clip(f.steps), inside)})
	}
}

// Each calls do with every place that f names in m, and stops when do returns false.
func (f *Field) Each(m wire.Message, do func(reflect.Value) bool) {
	walk(reflect.ValueOf(m).Elem(), f.steps, do)
}

func walk(v reflect.Value, steps []int, do func(reflect.Value) bool) bool {
	switch {
	case len(steps) == 0:
		return do(v)
	case steps[0] != inside:
		return walk(v.Field(steps[0]), steps[1:], do)
	case v.Kind() == reflect.Pointer:
		return v.IsNil() || walk(v.Elem(), steps[1:], do)
	}
	for i := range v.Len() {
		if !walk(v.Index(i), steps[1:], do) {
			return false
		}
	}
	return true
}

// reach gives each empty list on the way to f one element, so that f names a place in m.
func (f *Field) reach(m wire.Message) {
	if f.Parent == nil {
		return
	}
	f.Parent.reach(m)
	f.Parent.Each(m, func(v reflect.Value) bool {
		if v.Kind() == reflect.Slice && v.Len() == 0 {
			resize(v, 1)
		} else if v.Kind() == reflect.Pointer && v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		return false
	})
}

// findLimit asks the decoder for the greatest length that a list or a string may have.
func (f *Field) findLimit() int {
	refused := func(n int) bool {
		m := f.kind.New()
		f.reach(m)
		f.Each(m, func(v reflect.Value) bool { resize(v, n); return false })
		_, err := wire.Decode(wire.Encode(m))
		return err != nil
	}
	over := 1
	for over <= wire.MaxSize && !refused(over) {
		over *= 2
	}
	return max(sort.Search(over, refused)-1, 1)
}

// resize replaces a list or a string by n zeros.
func resize(v reflect.Value, n int) {
	if v.Kind() == reflect.String {
		v.SetString(string(make([]byte, n)))
	} else {
		v.Set(reflect.MakeSlice(v.Type(), n, n))
	}
}

// Clone returns a copy of v that shares no memory with it.
func Clone(v reflect.Value) reflect.Value {
	c := reflect.New(v.Type()).Elem()
	c.Set(v)
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		c.Set(Clone(v.Elem()).Addr())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if c.Field(i).CanSet() {
				c.Field(i).Set(Clone(v.Field(i)))
			}
		}
	case isList(v.Type()):
		if v.Kind() == reflect.Slice {
			resize(c, v.Len())
			reflect.Copy(c, v)
		}
		for i := 0; i < v.Len() && !isBytes(v.Type()); i++ {
			c.Index(i).Set(Clone(v.Index(i)))
		}
	}
	return c
}

func isList(t reflect.Type) bool   { return t.Kind() == reflect.Slice || t.Kind() == reflect.Array }
func isSlice(t reflect.Type) bool  { return t.Kind() == reflect.Slice }
func isBytes(t reflect.Type) bool  { return isList(t) && t.Elem().Kind() == reflect.Uint8 }
func isNumber(t reflect.Type) bool { return reflect.Int <= t.Kind() && t.Kind() <= reflect.Uint64 }
func isBool(t reflect.Type) bool   { return t.Kind() == reflect.Bool }
func isString(t reflect.Type) bool { return t.Kind() == reflect.String }
