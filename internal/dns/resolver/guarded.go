package resolver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// To have the cosigned zone is not enough. A stock resolver also takes an answer for a domain that the key of any zone
// above it has signed, and only the guard stops that. So no resolver is ready without one, or local signing. See journal/setting-the-guard-up.md.

const unguarded trouble = `the zone is verified, but nothing shows that the resolver is guarded, so the registry's key may still answer for its domains: run "halden setup resolver" again`

// askGuardEvery is for a guard that is ready. Each of its answers reads the routing rules.
const askGuardEvery = 3 * time.Second

// guardClient uses no proxy. The guard takes up to 3 s to see a question pass.
var guardClient = &http.Client{Transport: new(http.Transport), Timeout: 5 * time.Second}

// askGuard asks the guard whether the resolver's questions about v's zone pass through it, and records the outcome.
func (r *Resolver) askGuard(ctx context.Context, v *version) trouble {
	if r.config.Signer != nil {
		return unguarded
	}
	t := none
	if err := guardIsReady(ctx, r.config.Guard, v.apex.String()); err != nil {
		t = trouble(fmt.Sprintf("%s\nhalden-guard: %v", unguarded, err))
	}
	r.unsafe.Store(&t)
	return t
}

func guardIsReady(ctx context.Context, address, zone string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/readyz?zone="+url.QueryEscape(zone), nil)
	if err != nil {
		return err
	}
	response, err := guardClient.Do(request)
	if err != nil {
		return fmt.Errorf("it does not answer at %s", address)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 500))
		return fmt.Errorf("%s", strings.TrimSpace(string(why)))
	}
	return nil
}

// withGuard puts the lack of a guard before another trouble of the DNS servers, which may be none.
func (r *Resolver) withGuard(t trouble) trouble {
	if r.config.Signer != nil || !slices.ContainsFunc(r.servers, func(s *dnsServer) bool { return !s.secondary.Load() }) {
		return t
	}
	switch unsafe := r.unsafe.Load(); {
	case unsafe == nil && t == none:
		return unasked
	case unsafe == nil, *unsafe == none:
		return t
	case t == none:
		return *unsafe
	default:
		return *unsafe + "\nbesides, " + t
	}
}
