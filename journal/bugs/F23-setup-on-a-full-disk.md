# F23: `setup` replaced good files by empty ones, and reported success with nothing synced

**How it showed.** On a full disk `setup` left an empty pinned roster, and `keygen next` an empty key that stopped the witness. `setup replica` made
no sync at all.

**Cause.** A draft was renamed though its write had failed. Secrets were written in place, and other files plainly.

**Fix.** Every file that an operator keeps is written as a draft, synced, given its name only then, and its folder synced (`config/files.go`). New
folders are synced too, and so are the names that `witness export` and `import` make and remove. A first `setup` that fails takes away the keys that
it has just made, and `setup replica` can be run again with the same export. An empty pinned roster can be mended.

**Cost.** Two syncs for each file.

**Tests.** `TestSetupOnAFullDiskChangesNothing` fails without the fix. `setup-on-a-full-disk.sh` and `setup-reports-success-before-syncing.sh` now
pass.

**Attack.** A second reader read every place where the operator's commands write a file, and found nothing.
