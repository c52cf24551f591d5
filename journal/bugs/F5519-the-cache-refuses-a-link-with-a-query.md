# F5519: behind the shipped nginx, a link with a query gets 400

**Found by** a model testing an archive's page, in 0.8.0.

**How it shows.** Some sites add a query to each link, to count clicks. Such a link to a name's page gets 400.

**Cause.** The configuration refuses every query, since one could be a way around the cache.

**Fix.** For the page and its feeds, nginx drops the query, both from the request and from the cache's key. So a query is still no way around the cache.
The path is cut from the request as it was sent, since `$uri` would undo the escapes in a name.

**Test.** `TestTheCacheDropsTheQueryOfALinkToAPage`.
