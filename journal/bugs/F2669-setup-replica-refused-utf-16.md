# F2669: `setup replica` refused a configuration in UTF-16

**Found by** a model testing the operator's tools.

**How it showed.** The replica read its `authority.toml`, but no further replica could be made from its export.

**Cause.** The export's copy was parsed without being decoded.

**Fix.** It is decoded as every other text is.

**Cost.** None is known.

**Test.** `TestAConfigurationInUTF16CanBeExported`, which failed before.
