package tree

import "halden.example/halden/internal/protocol/wire"

// A witness answers a relayed draft with a tag, under a key that the leader has sent it directly.
// All those keys come from one secret, so a successor that knows the secret has them too.

// UseSecret replaces the secret. Unless it is the same, no witness has its key then.
func (r *Root) UseSecret(secret wire.TagKey) {
	if secret == r.secret {
		return
	}
	r.secret = secret
	for _, w := range r.witnesses {
		w.noteKey(false)
		w.key = wire.TagKey{}
	}
}

// KeyToSend returns the key of the witness at index i if the leader must send it, and otherwise zero.
// It counts as having arrived, until a tag shows otherwise.
func (r *Root) KeyToSend(i int) wire.TagKey {
	w := r.witnesses[i]
	if w.hasKey() {
		return wire.TagKey{}
	}
	w.noteKey(w.Expected(r.env.Clock.Now()))
	return r.keyOf(w)
}

// hasKey is false after a restart, since a witness keeps its key only in memory.
func (w *witness) hasKey() bool { return w.keyed && w.keyedIn == w.Boot() }

func (w *witness) noteKey(has bool) { w.keyed, w.keyedIn = has, w.Boot() }

func (r *Root) keyOf(w *witness) wire.TagKey {
	if w.key == (wire.TagKey{}) {
		w.key = r.secret.For(string(w.Peer))
	}
	return w.key
}
