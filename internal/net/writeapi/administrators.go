package writeapi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
)

// This file says who may give orders, and logs who has.

// mayOrder reports whether the bearer is the main token, or an administrator's.
func (b bearer) mayOrder() bool { return b == mainToken || b.token != nil && b.token.MayOrder }

type giverKey struct{}

// giverOf returns the bearer of a request that has passed [Server.guarded].
func giverOf(r *http.Request) bearer {
	by, _ := r.Context().Value(giverKey{}).(bearer)
	return by
}

// orderLog is for the lines about such a request.
func (s Server) orderLog(r *http.Request) *slog.Logger {
	return s.Log.With("token", giverOf(r).label, "from", r.RemoteAddr)
}

// guarded lets in only those who may give orders, and logs what they do.
func (s Server) guarded(h handler) handler {
	return s.forBearers(func(r *http.Request, by bearer) (any, error) {
		if !by.mayOrder() {
			return nil, &Refusal{http.StatusForbidden, fmt.Sprintf("the token %s can only submit changes: this needs the main token, or an administrator's", by.label)}
		}
		r = r.WithContext(context.WithValue(r.Context(), giverKey{}, by))
		if r.Method == http.MethodGet {
			return h(r)
		}
		log := s.orderLog(r).With("request", r.Method+" "+r.URL.RequestURI())
		log.Info("an operator's request")
		answer, err := h(r)
		if err != nil {
			log.Info("an operator's request has not succeeded", "status", statusOf(err), "because", err)
		} else {
			log.Info("an operator's request has succeeded")
		}
		return answer, err
	})
}

// stillMayOrder returns an error if the request's named token has been revoked since it was let in. It runs on the machine's
// thread, just before the order takes the revision of the replica's orders. The leader refuses one whose revision is old.
func (s Server) stillMayOrder(r *http.Request) error {
	by := giverOf(r)
	if by.token == nil {
		return nil
	}
	if now, _ := s.Replica.Bearer(by.token.Hash); !by.token.Equal(now) {
		return errTokenChanged
	}
	return nil
}
