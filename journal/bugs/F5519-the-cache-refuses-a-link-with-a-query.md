# F5519: behind the shipped nginx, a link with a query gets 400

**Found by** a model testing an archive's page, in 0.8.0.

**How it shows.** Some sites add a query to each link, to count clicks. Such a link to a name's page gets 400.

**Cause.** The configuration refuses every query, since one could be a way around the cache.

**Still open.** No fix has been tried. For the page, nginx could drop the query.

**Test.** `TestBugTheCacheRefusesALinkWithAQuery`.
