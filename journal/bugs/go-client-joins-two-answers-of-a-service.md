# go-client-joins-two-answers-of-a-service: `get` joined halves of two answers

**Found by** an independent tester of the clients.

**Showed.** A path led to a service that served a file. After an overwrite and a killed box, `get` exited 0 with half of each.

**Cause.** The client resumed by the version, which was the service's, and took two missing tags for equal.

**Fix.** It resumes only an answer that has a strong tag.

**Test.** `TestAnAnswerWithNoTagIsReadAgainFromItsStart` in `client`.

**Cost.** None.
