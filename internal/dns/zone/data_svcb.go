package zone

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// serviceKeys are the names of the first keys of SVCB and HTTPS records (RFC 9460), by number.
var serviceKeys = []string{"mandatory", "alpn", "no-default-alpn", "port", "ipv4hint", "ech", "ipv6hint", "dohpath", "ohttp"}

// serviceTarget is the only name that may be in quotes.
func (d *dataReader) serviceTarget() *dataReader { return d.nameOf(unquote(d.next())) }

func (d *dataReader) serviceKey(word string) uint64 {
	if i := slices.Index(serviceKeys, word); i >= 0 {
		return uint64(i)
	}
	n, err := strconv.ParseUint(strings.TrimPrefix(word, "key"), 10, 16)
	d.want(err == nil && word == "key"+strconv.FormatUint(n, 10), word, "the key of a service parameter")
	return n
}

// serviceParameters is any number of KEY or KEY=VALUE, in any order.
func (d *dataReader) serviceParameters() *dataReader {
	values := map[uint64][]byte{}
	for d.more() {
		name, value, _ := strings.Cut(d.next(), "=")
		key := d.serviceKey(name)
		_, twice := values[key]
		d.want(!twice, name, "given only once")
		d.want(indexUnescaped(unquote(value), `"`) < 0, value, "one string")
		var v dataReader
		v.serviceValue(name, value)
		values[key] = v.data
		d.fail(v.err)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		d.put(16, key).put(16, uint64(len(values[key]))).append(values[key]...)
	}
	return d
}

// serviceValue appends a value. That of a key which is given by number is in wire form already.
func (d *dataReader) serviceValue(name, word string) {
	value := string(d.text(word))
	if slices.Contains([]string{"mandatory", "port", "ipv4hint", "ipv6hint", "ech"}, name) {
		d.want(value == unquote(word), word, "free of escapes")
	}
	switch name {
	case "mandatory":
		var keys []uint64
		for _, item := range d.items(value) {
			keys = append(keys, d.serviceKey(item))
		}
		slices.Sort(keys)
		for _, key := range keys {
			d.put(16, key)
		}
	case "alpn":
		for _, item := range d.items(value) {
			d.counted([]byte(item))
		}
	case "port":
		d.put(16, d.decimal(value, 16))
	case "ipv4hint":
		for _, item := range d.items(value) {
			d.append(d.ip(item, 4)...)
		}
	case "ipv6hint":
		for _, item := range d.items(value) {
			d.append(d.ip(item, 16)...)
		}
	case "ech":
		d.append(d.fromBase64(value)...)
	default:
		d.append([]byte(value)...)
	}
}

// items splits a list at its commas. Within an item, a backslash escapes the next byte.
func (d *dataReader) items(list string) (items []string) {
	var item []byte
	for i := 0; i <= len(list); i++ {
		switch {
		case i == len(list) || list[i] == ',':
			d.want(len(item) > 0, list, "a list without empty items")
			items, item = append(items, string(item)), nil
		case list[i] != '\\':
			item = append(item, list[i])
		case i+1 < len(list):
			i++
			item = append(item, list[i])
		default:
			d.fail(errors.New("a list ends in a backslash"))
		}
	}
	return items
}
