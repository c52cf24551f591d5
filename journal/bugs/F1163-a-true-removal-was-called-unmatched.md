# F1163: a removal was said to have found nothing, though it had

**How it showed.** A name was added and removed within one statement, and `halden submit` exited with 3.

**Cause.** The list went by the zone before the statement, and the client kept that of its early receipt.

**Fix.** The statement's earlier edits of those names are applied first. A client whose early receipt lists anything asks again once the change is published.

**Tests.** `TestARemovalFindsWhatTheSameStatementAdds`.
