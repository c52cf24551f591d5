package disk

import "testing"

func TestAMirroredLogGoesOnInAnEmptyFolder(t *testing.T) {
	mirror := new(Memory)
	for _, text := range []string{"first", "second"} {
		log, _, err := Mirrored{FS: new(Memory), Mirror: mirror}.OpenLog("log", 1<<10)
		if err != nil {
			t.Fatal(err)
		}
		if err := log.Rewrite([]byte(text)); err != nil {
			t.Fatal(err)
		}
		log.Close()
		if _, kept, err := OpenLog(mirror, "log", 1<<10); err != nil || len(kept) != 1 || string(kept[0]) != text {
			t.Fatalf("the mirror has %q and %v, want %q", kept, err, text)
		}
	}
}
