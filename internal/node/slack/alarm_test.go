package slack

import (
	"testing"
	"time"
)

// A driver that missed one ring would sleep until its next message.
func TestAnAlarmRingsEachTime(t *testing.T) {
	a, err := NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	for i := range 1000 {
		if i%2 == 0 {
			a.Set(time.Hour)
		}
		due := time.Now().Add(time.Duration(i%50-5) * 10 * time.Microsecond)
		for rung := false; !rung; rung = !time.Now().Before(due) {
			a.Set(time.Until(due))
			a.Set(time.Until(due))
			select {
			case <-a.Rung():
			case <-time.After(time.Minute):
				t.Fatalf("alarm %d never rang", i)
			}
		}
	}
}

func TestAnAlarmThatIsPutOffStaysQuiet(t *testing.T) {
	a, err := NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	a.Set(10 * time.Millisecond)
	// It may ring as it starts, and for the old time if that has come already.
	for rings, end := 0, time.After(100*time.Millisecond); rings <= 2; rings++ {
		a.Set(time.Hour)
		select {
		case <-a.Rung():
		case <-end:
			return
		}
	}
	t.Error("it keeps ringing")
}
