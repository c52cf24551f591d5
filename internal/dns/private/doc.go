// Package private is the format of a private log, which proves what a zone says about
// a name to whoever knows the name, and lists no names. docs/spec-private.md has the bytes.
//
// A name's [Pass] is the registry's BLS signature of it, so it is unique and can be
// checked. All that the zone says at a name is one [Node]. The log holds the node
// encrypted under the pass, at a label that comes from the pass. The log's apex, its
// [Head], gives the [Key] that checks passes.
//
// A reader takes these steps, all in one statement:
//
//  1. [ReadHead], and [Keyring.Admit] to learn whether it may use the head's key.
//  2. [Walk] down to the name. For each name on the way: [Oracle.Pass], a lookup of
//     [Pass.Label] in the log, and [Pass.Open].
//
// A writer divides a zone into nodes with a [Tree], and calls [Pass.Seal].
package private
