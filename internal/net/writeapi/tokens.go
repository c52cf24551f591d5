package writeapi

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/snapshot"
)

// This file says who a request is from and what they may do, and has both ends of the
// requests for named tokens.

// A bearer is the sender of a request.
type bearer struct {
	label string        // for the log
	token *orders.Token // nil for the authority itself
}

// limited reports whether the bearer may edit only some names.
func (b bearer) limited() bool { return b.token != nil && len(b.token.Scope) > 0 }

// growth bounds the bytes of memory that a byte of a change takes while it is parsed and checked.
const growth = 128

// maxBody is the largest change that the bearer may send. Only a token for the whole zone,
// which can ruin that anyway, may send one that grows past [cosign.MaxBatch].
func (b bearer) maxBody(limit snapshot.Limit) int {
	if b.limited() {
		return cosign.MaxBatch / growth
	}
	return limit.Batch()
}

// No token can have these names.
var (
	mainToken     = bearer{label: "(main)"}
	hiddenPrimary = bearer{label: "(primary)"}
)

var tokenName = regexp.MustCompile(fmt.Sprintf(`^[a-z0-9][a-z0-9.-]{0,%d}$`, orders.MaxTokenName-1))

func (s Server) bearerOf(r *http.Request) (bearer, error) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if secret == "" || !strings.EqualFold(scheme, "Bearer") {
		return bearer{}, errNoToken
	}
	main, unread := s.Token()
	got, want := sha256.Sum256([]byte(secret)), sha256.Sum256([]byte(main))
	if subtle.ConstantTimeCompare(got[:], want[:]) == 1 {
		return mainToken, nil
	}
	switch t, sure := s.Replica.Bearer(got); {
	case t != nil:
		return bearer{t.Name, t}, nil
	case !sure:
		return bearer{}, errUnsure
	case unread != nil:
		return bearer{}, errUnread
	}
	return bearer{}, errBadToken
}

var (
	errNoToken  = &Refusal{http.StatusUnauthorized, `this needs a token, as "Authorization: Bearer TOKEN"`}
	errBadToken = &Refusal{http.StatusUnauthorized, "the token is wrong, or has been revoked: check the Authorization header, or the token's file"}
	errUnsure   = fmt.Errorf("%w: this replica does not know the token, and is catching up", authority.ErrUnavailable)
	errUnread   = fmt.Errorf("%w: this replica cannot read its main token just now", authority.ErrUnavailable)
)

func (s Server) stillMain(r *http.Request) error {
	by, err := s.bearerOf(r)
	if err == nil && by != mainToken {
		return errBadToken
	}
	return err
}

// Authorized reports whether r carries a valid token.
func (s Server) Authorized(r *http.Request) bool {
	_, err := s.bearerOf(r)
	return err == nil
}

// changeID keeps each token's idempotency keys apart, so that nobody can use up another's.
// The exception is [ZoneKey].
func (b bearer) changeID(key string) [16]byte {
	if b.token != nil && (len(b.token.Scope) > 0 || !strings.HasPrefix(key, ZoneKey)) {
		key = b.token.Name + "\n" + key
	}
	return snapshot.ChangeID(key)
}

// allows checks a change against the bearer's rights.
func (b bearer) allows(edits []snapshot.Edit, force bool) error {
	if b.token == nil {
		return nil
	}
	if err := gate.CheckScope(b.token, edits, force); err != nil {
		return &Refusal{http.StatusForbidden, err.Error()}
	}
	return nil
}

// secretPrefix begins every secret that [NewSecret] makes. Earlier releases kept no hash of a secret that they revoked, and made none like this.
const secretPrefix = "halden2-"

// NewSecret returns one for a named token.
func NewSecret() string { return secretPrefix + rand.Text() }

var errOldSecret = &Refusal{http.StatusBadRequest, "an earlier release began this log, and may have revoked that secret: " +
	`make a new one with this release's "halden token add", after moving NAME.token away. In the API, send as "secret" one that begins with ` + secretPrefix}

// A Token is a named token. The replicas keep only the hash of its secret.
type Token struct {
	Name   string   `json:"name"`
	SHA256 []byte   `json:"sha256"`          // of the secret
	Names  []string `json:"names,omitempty"` // it may edit these and those below them; if there are none, all

	// Secret is optional, and only for adding the token. It shows that no earlier release made the secret.
	Secret string `json:"secret,omitempty"`

	MayForce bool `json:"may_force,omitempty"` // it may override the gate's policy
	MayOrder bool `json:"may_order,omitempty"` // it may give orders, as an administrator
}

// NewToken returns the token for a secret.
func NewToken(name, secret string, names []string) Token {
	hash := sha256.Sum256([]byte(secret))
	t := Token{Name: name, SHA256: hash[:], Names: names}
	if strings.HasPrefix(secret, secretPrefix) {
		t.Secret = secret
	}
	return t
}

// hasNewSecret reports whether t shows that its hash is that of a secret which no earlier release made.
func (t *Token) hasNewSecret() bool {
	hash := sha256.Sum256([]byte(t.Secret))
	return strings.HasPrefix(t.Secret, secretPrefix) && bytes.Equal(hash[:], t.SHA256)
}

// AddToken lets whoever has the secret submit changes, to some names or else to all.
func (c *Client) AddToken(ctx context.Context, name, secret string, names []string) error {
	return c.PostToken(ctx, NewToken(name, secret, names))
}

// PostToken adds a token with any rights.
func (c *Client) PostToken(ctx context.Context, t Token) error {
	body, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return c.call(ctx, request{method: "POST", path: "/tokens", body: body}, nil)
}

func (s Server) postToken(r *http.Request) (any, error) {
	body, err := readBody(r, 1<<20)
	if err != nil {
		return nil, err
	}
	var t Token
	switch {
	case json.Unmarshal(body, &t) != nil || len(t.SHA256) != sha256.Size || [sha256.Size]byte(t.SHA256) == [sha256.Size]byte{}:
		return nil, &Refusal{http.StatusBadRequest, `a token is {"name": NAME, "sha256": 32 BYTES IN BASE64, "names": [NAME, ...]}`}
	case !tokenName.MatchString(t.Name):
		return nil, &Refusal{http.StatusBadRequest, fmt.Sprintf("a token's name has up to %d of a-z, 0-9, dots and hyphens, and begins with a letter or a digit", orders.MaxTokenName)}
	case t.MayForce && len(t.Names) > 0:
		return nil, &Refusal{http.StatusBadRequest, "a token that is limited to some names cannot force a change"}
	case t.MayOrder && len(t.Names) > 0:
		return nil, &Refusal{http.StatusBadRequest, "a token that is limited to some names cannot give orders"}
	case t.MayOrder && giverOf(r) != mainToken: // or one administrator could give orders under another's name
		return nil, &Refusal{http.StatusForbidden, "only the main token can add an administrator's"}
	case len(t.Names) > orders.MaxScope:
		return nil, &Refusal{http.StatusBadRequest, fmt.Sprintf("a token can be limited to at most %d names: make several", orders.MaxScope)}
	}
	token := orders.Token{Name: t.Name, Hash: [sha256.Size]byte(t.SHA256), MayForce: t.MayForce, MayOrder: t.MayOrder}
	for _, text := range t.Names {
		name, err := zone.ParseName(text)
		if err != nil {
			return nil, &Refusal{http.StatusBadRequest, err.Error()}
		}
		token.Scope = append(token.Scope, name)
	}
	s.orderLog(r).Info("a token is to be added", "name", token.Name, "names", token.Scope, "may_force", token.MayForce, "may_order", token.MayOrder)
	return s.order(r, func(done func(error)) {
		if !t.hasNewSecret() && s.mayHaveRevoked(token.Hash) {
			done(errOldSecret)
			return
		}
		s.Replica.AddToken(token, done)
	})
}

// mayHaveRevoked reports whether the secret with that hash may have been revoked without a trace. It runs on the machine's thread.
// A replica that is behind cannot say, and takes no order.
func (s Server) mayHaveRevoked(hash [sha256.Size]byte) bool {
	valid, sure := s.Replica.Bearer(hash)
	return sure && valid == nil && !s.Replica.KnowsEveryRevokedSecret()
}

// RevokeToken ends a named token, on all replicas.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.call(ctx, request{method: "DELETE", path: "/tokens/" + url.PathEscape(name)}, nil)
}

func (s Server) deleteToken(r *http.Request) (any, error) {
	name := r.PathValue("name")
	if !tokenName.MatchString(name) {
		return nil, &Refusal{http.StatusNotFound, "no token can have that name"}
	}
	return s.order(r, func(done func(error)) { s.Replica.RevokeToken(name, done) })
}

// Tokens lists the named tokens.
func (c *Client) Tokens(ctx context.Context) (all []Token, err error) {
	err = c.call(ctx, request{method: "GET", path: "/tokens"}, &all)
	return all, err
}

// Revoked lists the names of the last [orders.MaxEnded] tokens that were revoked.
func (c *Client) Revoked(ctx context.Context) (names []string, err error) {
	err = c.call(ctx, request{method: "GET", path: "/tokens?revoked=1"}, &names)
	return names, err
}

func (s Server) getTokens(r *http.Request) (any, error) {
	if err := s.catchUp(r.Context()); err != nil {
		return nil, err
	}
	if r.URL.Query().Get("revoked") == "1" {
		return ask(r.Context(), s, func() []string { return append([]string{}, s.Replica.Revoked()...) })
	}
	var tokens []*orders.Token
	err := s.await(r.Context(), func(done func(error)) {
		var err error
		tokens, err = s.Replica.Tokens()
		done(err)
	})
	if err != nil {
		return nil, err
	}
	all := []Token{}
	for _, t := range tokens {
		listed := Token{Name: t.Name, SHA256: t.Hash[:], MayForce: t.MayForce, MayOrder: t.MayOrder}
		for _, name := range t.Scope {
			listed.Names = append(listed.Names, name.String())
		}
		all = append(all, listed)
	}
	return all, nil
}
