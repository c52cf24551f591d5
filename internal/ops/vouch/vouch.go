// Package vouch ties a witness to its operator. A witness's name can be a domain,
// which vouches for the witness's line in the roster in either of two places:
//
//	https://NAME/.well-known/halden-witness   the line itself, among any others
//	_halden-witness.NAME. TXT                 "v=halden1 line=" and its SHA-256 in base64
//
// It is for people who are about to approve a roster: no node or client depends on it.
// Begin at [Checker.Check].
package vouch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/userfile"
)

const (
	txtPrefix = "v=halden1 line="
	maxFile   = 64 << 10 // room for 200 lines
	timeout   = 10 * time.Second
	atOnce    = 64
)

// URL returns where a domain can serve its witness's line.
func URL(name string) string { return "https://" + name + "/.well-known/halden-witness" }

func txtName(name string) string { return "_halden-witness." + name + "." }

func txtValue(l cosign.Listing) string {
	sum := sha256.Sum256([]byte(l.String()))
	return txtPrefix + base64.StdEncoding.EncodeToString(sum[:])
}

// Advice tells an operator how to vouch for a line.
func Advice(l cosign.Listing) string {
	return fmt.Sprintf("serve the roster line at %s, or publish: %s TXT %q", URL(l.Name), txtName(l.Name), txtValue(l))
}

// A Verdict is what a domain says of a line.
type Verdict int

// The verdicts.
const (
	NoDomain Verdict = iota // the name is not a domain
	Silent                  // it vouches for nothing, or cannot be reached
	Denied                  // it vouches for other lines only
	Vouched
)

// A Finding is a verdict, and its grounds.
type Finding struct {
	Verdict Verdict
	Detail  string // where it vouches or denies, or why it is silent
}

func (f Finding) String() string {
	switch f.Verdict {
	case Vouched:
		return "its domain vouches for it, by " + f.Detail
	case Denied:
		return "ITS DOMAIN VOUCHES FOR ANOTHER LINE, by " + f.Detail
	case Silent:
		return "NOT vouched for: " + f.Detail
	}
	return "NOT vouched for: the name is no domain"
}

// A Checker asks domains. The zero value uses this machine's resolver and its roots of trust.
type Checker struct {
	Transport http.RoundTripper
	Resolver  *net.Resolver
	// Endorsers, unless it is nil, returns the lines whose keys have signed a line. A vouch for one of those counts for the line.
	// That is for an operator who joins a further log. It must not be given for a change of keys, whose old key may be stolen.
	Endorsers func(cosign.Listing) []cosign.Listing
}

// Check asks one domain. HTTPS has the last word, since a DNS answer is only as good as
// this machine's resolver. DNS counts if the file is missing or cannot be had.
func (c Checker) Check(ctx context.Context, l cosign.Listing) Finding {
	if succession.Domain(l.Name) == "" {
		return Finding{Verdict: NoDomain}
	}
	lines, httpsErr := c.fetch(ctx, l.Name)
	if httpsErr == nil {
		return c.judge("HTTPS", lines, l, cosign.Listing.String)
	}
	values, dnsErr := c.lookUp(ctx, l.Name)
	if dnsErr == nil {
		return c.judge("DNS", values, l, txtValue)
	}
	// The reasons hold a stranger's words, which must not steer the terminal.
	return Finding{Silent, fmt.Sprintf("HTTPS: %+.100q; DNS: %+.100q", httpsErr, dnsErr)}
}

func (c Checker) judge(way string, found []string, l cosign.Listing, spell func(cosign.Listing) string) Finding {
	isFound := func(l cosign.Listing) bool { return slices.Contains(found, spell(l)) }
	if isFound(l) {
		return Finding{Vouched, way}
	}
	if c.Endorsers != nil && slices.ContainsFunc(c.Endorsers(l), isFound) {
		return Finding{Vouched, way + ", through another of its keys"}
	}
	return Finding{Denied, way}
}

// fetch follows no redirect, for the domain must speak for itself.
func (c Checker) fetch(ctx context.Context, name string) (lines []string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, URL(name), nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	client := http.Client{Transport: c.Transport, Timeout: timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if u, ok := errors.AsType[*url.Error](err); ok {
		return nil, u.Err
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d", response.StatusCode)
	}
	body, err := io.ReadAll(userfile.Decode(io.LimitReader(response.Body, maxFile)))
	for line := range strings.Lines(userfile.PlainLines(body)) {
		if line = strings.Join(strings.Fields(line), " "); strings.HasPrefix(line, "witness ") {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return nil, cmp.Or(err, errors.New("the file has no roster line"))
	}
	return lines, err
}

func (c Checker) lookUp(ctx context.Context, name string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	values, err := c.Resolver.LookupTXT(ctx, txtName(name))
	if d, ok := errors.AsType[*net.DNSError](err); ok {
		return nil, errors.New(d.Err)
	}
	if values = slices.DeleteFunc(values, func(v string) bool { return !strings.HasPrefix(v, txtPrefix) }); len(values) == 0 {
		return nil, cmp.Or(err, errors.New("no such record"))
	}
	return values, nil
}

// CheckEach returns the finding for each line, in their order.
func (c Checker) CheckEach(ctx context.Context, listings []cosign.Listing) []Finding {
	findings := make([]Finding, len(listings))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, l := range listings {
		group.Go(func() error { findings[i] = c.Check(ctx, l); return nil })
	}
	group.Wait()
	return findings
}

// CheckAll returns the finding for each line, by name.
func (c Checker) CheckAll(ctx context.Context, listings []cosign.Listing) map[string]Finding {
	findings, byName := c.CheckEach(ctx, listings), map[string]Finding{}
	for i, l := range listings {
		byName[l.Name] = findings[i]
	}
	return byName
}
