package writeapi

import (
	"net/http"
	"strconv"
	"testing"
	"time"
)

func TestOneFastClockBehindAFrontDatesNoWrite(t *testing.T) {
	var c clocks
	hear := func(ahead time.Duration) (datedAhead time.Duration) {
		c.note(&http.Response{Header: http.Header{timeHeader: {strconv.FormatInt(time.Now().Add(ahead).UnixMilli(), 10)}}}, "front")
		r, now := &http.Request{Header: http.Header{}}, time.Now()
		c.stamp(r, sentHeader, "front", now)
		ms, _ := strconv.ParseInt(r.Header.Get(sentHeader), 10, 64)
		return time.UnixMilli(ms).Sub(now)
	}
	for _, ahead := range []time.Duration{time.Hour, 0, 0, time.Hour, 0, time.Hour, time.Hour} {
		if got := hear(ahead); got > time.Minute {
			t.Fatalf("a write is dated %s ahead", got)
		}
	}
	if got := hear(time.Hour); got < 59*time.Minute {
		t.Errorf("all replicas are an hour ahead, and a write is dated %s ahead", got)
	}
}
