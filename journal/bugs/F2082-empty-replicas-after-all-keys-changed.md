# F2082: empty replicas never resume after every witness has changed its keys

**Found by** a model testing the operator's work.

**How it shows.** A handover gave every witness new keys. All replicas then lost their disks, and none led again.

**Cause.** An empty replica knows only its pinned roster, and can authenticate no witness of the later one.

**Still open.** Not attempted. It must learn a roster from nodes that it cannot yet authenticate.

**Test.** `empty-replicas-never-resume-after-all-witnesses-changed-keys`, in `review/findings`, is expected to fail.
