package writeapi

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// F5007. The clock is 70 s fast for a while, and gives out a date just before it is set right.
func TestADateFromBeforeAStepBackKeepsItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, fast := time.Now(), 70*time.Second
		c := &clockSteps{read: func() moment { return moment{time.Duration(time.Now().UnixNano()) + fast, time.Since(start)} }}
		answer := c.watching(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		answer.ServeHTTP(nil, nil)
		time.Sleep(time.Hour)
		answer.ServeHTTP(nil, nil)
		date := time.Now().Add(fast)
		fast = 0
		time.Sleep(71 * time.Second)
		if age := c.age(date); age != 71*time.Second {
			t.Errorf("a copy that was held up for 71 s is %v old", age)
		}
		time.Sleep(readingLasts)
		if age := c.age(time.Now()); age != 0 {
			t.Errorf("once no client has the old time, a new request is %v old", age)
		}
	})
}

func TestAClockThatIsSetBackByHoursStopsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, fast := time.Now(), time.Hour
		c := &clockSteps{read: func() moment { return moment{time.Duration(time.Now().UnixNano()) + fast, time.Since(start)} }}
		c.age(time.Now().Add(fast))
		time.Sleep(24 * time.Hour)
		c.age(time.Now().Add(fast))
		fast = 0
		if age := c.age(time.Now()); age != 0 {
			t.Errorf("a new request is %v old", age)
		}
	})
}
