# The closing check

The new tree and stream, the gate, back-pressure, tokens, full certificates and promise 7 all came after
[the independent review](independent-review.md). Someone who wrote none of them listed the promises again from the documents, and taught
[`review/`](../review/README.md) to check them. Its runs follow once the code has stopped changing.
