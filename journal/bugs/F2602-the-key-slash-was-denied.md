# F2602: a change with the key `/` was denied

**Found by** a model checking a record of clients' requests.

**How it showed.** `GET /changes/%2F` said 404 of a change that was published under the key `/`.

**Cause.** Go's router takes that segment for a trailing slash, which `{key}` does not match.

**Fix.** The route takes the rest of the path.

**Cost.** None is known.

**Test.** `TestAChangeIsFoundByAKeyThatLooksLikeAPath`.
