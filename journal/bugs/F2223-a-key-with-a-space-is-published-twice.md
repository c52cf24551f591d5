# F2223: a key with a space at its end is published twice

**Found by** a model testing the clients.

**How it showed.** The change went in a bundle, and its repeat alone.

**Cause.** HTTP takes spaces off the ends of a header, so the two had different keys.

**Fix.** They are taken off every key, also in a bundle or a URL.

**Cost.** None.

**Test.** `TestAKeyWithASpaceAtItsEndIsTheSameInABundle`.
