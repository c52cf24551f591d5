# F5031: observing a second zone unguarded the first

**Found by** a model following the guides, at 0.8.0.

**How it shows.** A machine guards one zone. `setup resolver --observe` for a second succeeds, and the first is no longer protected, even after the second is dropped.

**Cause.** One guard serves all zones, so observing is a setting of the machine. Each run of `setup` overwrote it.

**Fix.** `setup` refuses `--observe` while another zone is protected, and names that zone.

**Test.** `TestObservingAZoneUnguardsNoOther`.

**Cost.** A machine that guards one zone cannot observe another. To allow that, the guard would need both modes at once, and its locks would still change what the resolver may ask.
