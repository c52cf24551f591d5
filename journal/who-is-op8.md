# Who is op8?

Operators were asked to approve `+ op8 (DE)`, with nothing by which to tell who that is. Approvals are all that keeps the authority from installing puppets.

The roster's format is fixed, but a name may have dots, so it can be a domain. The domain vouches for **the whole line**, and not only for the signing key:
the transport key and the country then come with it, and the file to serve is the one that the operator already has.

- **HTTPS has the last word, and DNS counts only without it.** The authority publishes the zone above every domain, and many machines' resolvers do not
  validate. No redirect is followed. A page that a server returns for every path counts as silence, not as a denial.
- **Silence does not stop an approval; a denial does.** Most trial names are no domains, and a web server that is down should not halt a handover. A domain
  that vouches for another line means a mistake or an impostor.
- **Nodes and clients never ask.** A roster's validity must not depend on 2,000 web servers.
- **Shares go by ICANN's suffixes only.** With the whole public suffix list, a hundred free names at one hosting company would count as a hundred parties.

What it cannot show is that two domains have two owners. The guide says so.

Tried on separate systems with a real Unbound and a real TLS server: vouched by DNS, vouched by HTTPS, refused for another line, and not vouched
for where the certificate was not trusted.
