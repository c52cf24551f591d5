# The sixth results

The figures of [one ladder](one-ladder.md) and [one path for all changes](one-path-for-all-changes.md). The runs follow once the code has stopped changing.
