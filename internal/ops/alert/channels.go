package alert

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A Channel is a way to the owner.
type Channel struct {
	Name string // as its flag is called
	send func(context.Context, *saved) error
}

// A saved alert has its files.
type saved struct {
	Alert
	json            []byte
	file, proofFile string // the second may be ""
}

// inShort returns the [Alert.brief] of a saved alert, with the same files.
func (a *saved) inShort() (short *saved, err error) {
	short = &saved{Alert: *a.brief(), file: a.file, proofFile: a.proofFile}
	short.json, err = json.Marshal(short.Alert)
	return short, err
}

// The variables that may hold the monitor's URLs. Those are secrets, and anyone can see a program's arguments.
const (
	PostVariable      = "HALDEN_POST"
	HeartbeatVariable = "HALDEN_HEARTBEAT"
)

const (
	programTimeout = time.Minute
	requestTimeout = 15 * time.Second
)

// Program returns a channel that runs a program, with no shell and no arguments. An alert is delivered if that exits with 0.
func Program(name string) (Channel, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return Channel{}, fmt.Errorf("--exec takes the path of a program, without arguments: %w", err)
	}
	if err := checkScript(path); err != nil {
		return Channel{}, err
	}
	return Channel{"exec", func(ctx context.Context, a *saved) error {
		err := run(ctx, path, a)
		if err == nil || len(a.Plain) <= maxBrief {
			return err
		}
		short, err := a.inShort()
		if err != nil {
			return err
		}
		return run(ctx, path, short)
	}}, nil
}

func run(ctx context.Context, path string, a *saved) error {
	ctx, cancel := context.WithTimeout(ctx, programTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, path)
	cmd.Env = append(slices.DeleteFunc(os.Environ(), isSecret),
		"HALDEN_ID="+a.ID, "HALDEN_KIND="+string(a.Kind), "HALDEN_SUMMARY="+a.Summary, "HALDEN_JSON="+a.file, "HALDEN_PROOF="+a.proofFile)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(a.Plain), os.Stderr, os.Stderr
	cmd.WaitDelay = time.Second
	// A script that hangs is ended with all that it has started, or each try would leave a process behind.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err := cmd.Run()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("%s: %w", path, errors.Join(err, ctx.Err()))
	}
	return nil
}

// checkScript finds what an editor has done to a script's first line. The system would say only that there is no such file, or no such format.
func checkScript(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return nil // a program may run, and yet not be readable
	}
	defer file.Close()
	head, _ := io.ReadAll(io.LimitReader(file, 256))
	line, _, _ := strings.Cut(string(head), "\n")
	switch {
	case strings.HasPrefix(line, "\ufeff"):
		return fmt.Errorf("%s begins with a byte-order mark, so it cannot run: save it without one", path)
	case strings.HasPrefix(line, "#!") && strings.HasSuffix(line, "\r"):
		return fmt.Errorf("%s has CRLF line endings, so it cannot run: save it with LF", path)
	}
	return nil
}

func isSecret(setting string) bool {
	variable, _, _ := strings.Cut(setting, "=")
	return variable == PostVariable || variable == HeartbeatVariable
}

// Post returns a channel that posts each alert as JSON. It is delivered if the status is from 200 to 299.
func Post(address string) (Channel, error) {
	return Channel{"post", func(ctx context.Context, a *saved) error {
		err := request(ctx, http.MethodPost, address, a.json)
		if err == nil || !mayBeTooLarge(err, len(a.json)) {
			return err
		}
		short, err := a.inShort()
		if err != nil {
			return err
		}
		return request(ctx, http.MethodPost, address, short.json)
	}}, CheckURL("--post", address)
}

// mayBeTooLarge reports whether a post may have failed for its size. Some receivers hang up on a large one, or fail themselves.
func mayBeTooLarge(err error, size int) bool {
	const large = 64 << 10
	refusal, refused := errors.AsType[*statusError](err)
	switch {
	case refused && refusal.status == http.StatusRequestEntityTooLarge:
		return true
	case refused && refusal.status/100 == 4 && !refusal.isBusy():
		return size > maxBrief
	}
	return size > large
}

// A statusError is a receiver's refusal.
type statusError struct {
	host       string
	status     int
	retryAfter time.Duration // 0 unless it has named a time
}

func (e *statusError) Error() string {
	return fmt.Sprintf("%s answered with the status %d", e.host, e.status)
}

// isBusy reports whether the receiver wants no request at all for a while.
func (e *statusError) isBusy() bool {
	return e.status == http.StatusTooManyRequests || e.retryAfter > 0
}

// retryAfter reads that header, which has seconds or a date.
func retryAfter(header string) time.Duration {
	date, err := http.ParseTime(header)
	if err == nil {
		return max(time.Until(date), firstPause)
	}
	wait, err := time.ParseDuration(header + "s")
	if err != nil {
		return 0
	}
	return max(wait, firstPause)
}

// Beat tells a service that expects it that the monitor is well.
func Beat(ctx context.Context, address string) error {
	return request(ctx, http.MethodGet, address, nil)
}

// CheckURL does not repeat the URL in its error.
func CheckURL(flag, address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("%s takes a URL that begins with https:// or http://", flag)
	}
	return nil
}

// A redirect would turn a POST into a GET, whose success would pass for a delivery.
var web = &http.Client{Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// request names only the host in its errors.
func request(ctx context.Context, method, address string, body []byte) error {
	r, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return errors.New("the URL is malformed")
	}
	if body != nil {
		r.Header.Set("Content-Type", "application/json")
	}
	response, err := web.Do(r)
	if err != nil {
		return fmt.Errorf("%s: %w", r.URL.Host, errors.Unwrap(err))
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, 4<<10) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return &statusError{r.URL.Host, response.StatusCode, retryAfter(response.Header.Get("Retry-After"))}
	}
	return nil
}
