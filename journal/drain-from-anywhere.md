# A drain is ordered over the mesh

**Problem.** A drain had to be asked for at the box's own admin port, which is on loopback, perhaps behind NAT. With `--tls-cert` even that failed,
since the riders' certificate doesn't name 127.0.0.1.

| option | |
| --- | --- |
| The roster's mark is the order, and a marked box leaves by itself | It needs no message. But an interrupted drain would go on to leave, which can't be undone, and a refusal would have no way back to the operator. |
| A signed order that any box may carry | It can be replayed after a cancellation. And an ordinary box is never shown an admin token, so has no order to carry. |
| **A trusted box calls the box, which checks the caller's certificate** | The steps and refusals are those of a local drain. |

A lost call is followed by *resume*, which doesn't mark the box again, so it can't undo a cancellation. A box must answer a question before it is sent the order,
so that one which is already paused doesn't begin long after the operator was refused.

For HTTPS, the admin port could have taken plain HTTP from loopback, which means telling two protocols apart in the server. Instead, at a loopback address
commands check the certificate's chain and not its name. Plain HTTP was already accepted there, so nothing more is trusted.
