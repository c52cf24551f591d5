# F34: a sample of the retired roster counted for the new one

**How it showed.** A witness came back with a disk from before a handover, asked the retired witnesses, followed the handover, and signed a second statement. Everyone in office knew of the first.

**Cause.** A sample that was complete was never drawn again.

**Fix.** The start-up rules want a sample of the roster in office, so it is drawn again at every handover. Witnesses that stay on keep their order and their answers, and newcomers fall between them by chance.

**Cost.** If a handover replaces so many that under two thirds of the new sample have answered, the witness asks the newcomers before it signs, as they have always had to. A small change needs no question.

**Tests.** `TestBugASampleOfTheRetiredRosterCountsForTheNewOne`, the first case, failed before and passes now. `TestAHandoverKeepsTheAnswersOfThoseWhoStay` holds the cost down. In the model,
`old-disk-and-a-handover` holds, and `sample-of-a-retired-roster` breaks the promise.

**Attack.** A second reader looked for an answer that is kept across a handover and hides a vote under the new roster. Such an answer is not counted, since its stamp or certificate cannot be checked yet.
