package intake

import (
	"testing"
)

func prints(keys ...string) (all []Print) {
	for _, key := range keys {
		all = append(all, change(key, 1, "a.").Print())
	}
	return all
}

func (k *Keys) want(t *testing.T, from uint64, numbers map[string]uint64) {
	t.Helper()
	for key, want := range numbers {
		if p, got := k.Find(prints(key)[0].ID); got != want || want != 0 && p.Sum != prints(key)[0].Sum {
			t.Errorf("%s is in statement %d, and not in %d", key, got, want)
		}
	}
	if k.From != from {
		t.Errorf("it covers those after %d, and not after %d", k.From, from)
	}
}

func TestAKeyIsForgottenOnlyWhenItIsOldAndEnoughHaveFollowed(t *testing.T) {
	var k Keys
	k.Restart(10)
	k.Append(prints("c", "again"))
	k.Append(nil)
	k.Append(prints("d"))
	k.Prepend(prints("b", "again"))
	k.Prepend(nil)
	k.Prepend(prints("a"))
	k.Forget(7, 0)
	k.Forget(13, 6)
	k.want(t, 7, map[string]uint64{"a": 8, "b": 10, "c": 11, "again": 11, "d": 13})
	k.Forget(13, 3)
	k.want(t, 10, map[string]uint64{"a": 0, "b": 0, "c": 11, "again": 11})
	k.Forget(11, 0)
	k.want(t, 11, map[string]uint64{"c": 0, "again": 0, "d": 13})
	if k.Count() != 1 || len(k.byID) != 1 || k.To != 13 {
		t.Errorf("%+v", k)
	}
}
