package doctor

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/sshagent"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/protocol/authority/signer"
)

func (e *exam) checkKeys(context.Context) Finding {
	var err error
	if e.isReplica {
		e.authorityKeys, err = config.ReadKeys(e.config, config.ReadAuthoritySigner)
	} else {
		e.witnessKeys, err = config.ReadKeys(e.config, config.ReadWitnessKey)
	}
	if err != nil {
		e.authorityKeys, e.witnessKeys = nil, nil
	}
	for _, k := range e.authorityKeys {
		if err := sshagent.Try(k, []byte(signer.ProbeMessage)); errors.Is(err, sshagent.ErrVaries) {
			return found(Bad, "%s confirms no order: %v", k.Verifier(), err).fix("keep the key in an agent that signs deterministically")
		} else if err != nil {
			return found(Bad, "%s does not sign: %v", k.Verifier(), err).fix("start the agent, and give it the key with ssh-add")
		}
	}
	if err == nil && e.replica != nil {
		err := e.replica.CheckSecrets()
		if err == nil && e.replica.Primary != (config.Primary{}) {
			_, err = node.ReadPrimary(e.replica.Primary)
		}
		if err != nil {
			return found(Bad, "%v", err)
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return found(Bad, "%v", err).fix("restore it from a backup; new keys need a new roster")
	case errors.Is(err, fs.ErrPermission):
		return found(Bad, "%v", err).fix("run this as the user that runs the node")
	case err != nil:
		return found(Bad, "%v", err)
	case len(e.witnessKeys)+len(e.authorityKeys) > 1:
		return found(Good, "%s and its next keys are sound and private", e.config.Key)
	}
	return found(Good, "%s is sound and private", e.config.Key)
}

// listed returns which of the node's keys r lists: 0 for the present, 1 for the next, or -1.
func (e *exam) listed(r *cosign.Roster) int {
	if e.isReplica {
		return slices.IndexFunc(e.authorityKeys, func(k cosign.AuthoritySigner) bool { return k.Verifier() == r.Authority })
	}
	return slices.Index(e.witnessKeys, config.ListedIn(r, e.witnessKeys))
}

// ownRoster returns the roster that the node itself has got to, or nil.
func (e *exam) ownRoster(ctx context.Context) *cosign.Roster {
	if e.status(ctx, new(struct{})) != nil {
		return nil // a client would keep trying
	}
	r, _ := succession.Recent(ctx, e.pinned, []string{e.ownURL()})
	return r
}

func (e *exam) checkRoster(ctx context.Context) Finding {
	var err error
	if e.pinned, err = config.ReadRoster(e.config.Roster); err != nil {
		return found(Bad, "%v", err)
	}
	later, err := e.config.ReadLaterRoster(e.pinned)
	if err != nil {
		return found(Bad, "%v", err)
	}
	if len(e.witnessKeys)+len(e.authorityKeys) == 0 {
		return found(Skipped, "it takes the keys")
	}
	if len(e.replicas.Servers) > 0 {
		e.present, err = succession.Recent(ctx, e.pinned, e.replicas.Servers)
	}
	if e.present == nil {
		newest := cmp.Or(later, e.pinned)
		if own := e.ownRoster(ctx); own != nil && own.Generation > newest.Generation {
			newest = own
		}
		f := found(Note, "roster %d lists these keys, but a later one may be in office", newest.Generation)
		if e.listed(newest) < 0 {
			f = found(Bad, "roster %d does not list these keys, though a later one may", newest.Generation)
		}
		if err != nil {
			return f.fix("if the log has begun, check --server, and that %s is its first roster: %s", e.config.Roster, strings.ReplaceAll(err.Error(), "\n", " "))
		}
		return f.fix("%s", needsServer.Fix)
	}

	// The proposal only adds to what is said, so a failure to read it is no finding.
	next, _ := succession.Proposed(ctx, e.present, e.replicas)
	generation := e.present.Generation
	switch which := e.listed(e.present); {
	case err != nil && which >= 0:
		return found(Note, "%v", err).fix("it lists these keys; unless the log has stopped, name another --server")
	case err != nil && (next == nil || e.listed(next) < 0):
		e.stranger = true
		return found(Bad, "%v", err).fix("it does not list these keys; unless the log has stopped, name another --server")
	case which < 0 && next != nil && e.listed(next) >= 0:
		e.isProposed = true
		return found(Note, "only the proposed roster %d lists these keys", next.Generation).fix("keep the node running: it starts to sign at the handover")
	case which < 0:
		e.stranger = true
		return found(Bad, "roster %d is in office, and does not list these keys"+succession.Lately, generation).
			fix(`if you have applied, wait until the authority proposes a roster; if you are joining by hand, send the authority the line that "halden setup" or "halden keygen" printed; if the keys were replaced, install the new ones; if you have left, keep the data folder until the authority says that others have the log's history`)
	case which > 0:
		return found(Note, "roster %d is in office, and lists the next keys"+succession.Lately, generation).fix("destroy the retired ones: mv %s %s", e.config.NextKeyFile(), e.config.Key)
	case next != nil && e.listed(next) < 0:
		return found(Note, "roster %d lists these keys, but the proposed one does not", generation).fix(`read "halden roster proposal"`)
	case next != nil:
		return found(Note, "roster %d lists these keys, and another is proposed", generation).fix(`read "halden roster proposal"`)
	case e.pinned.Generation > 1:
		return found(Note, "roster %d lists these keys, but the node serves no client that pinned one before %d", generation, e.pinned.Generation).
			fix("to serve them, start from an empty data folder with the first roster, and the present one as %s", e.config.LaterRosterFile())
	}
	return found(Good, "roster %d is in office, and lists these keys"+succession.Lately, generation)
}
