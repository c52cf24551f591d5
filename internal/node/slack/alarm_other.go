//go:build !linux

package slack

import "time"

// An Alarm is an ordinary timer on this system.
type Alarm struct {
	rung  chan struct{}
	timer *time.Timer
}

// NewAlarm returns an alarm that is not set. Its methods are for one goroutine.
func NewAlarm() (*Alarm, error) {
	c := make(chan struct{}, 1)
	return &Alarm{c, time.AfterFunc(0, func() { ring(c) })}, nil
}

// Set makes the alarm ring after d, instead of whenever it would have.
func (a *Alarm) Set(d time.Duration) { a.timer.Reset(d) }

// Close frees the alarm.
func (a *Alarm) Close() { a.timer.Stop() }
