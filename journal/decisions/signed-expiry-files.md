# An expiry file carries the sender's signature

A seal proves the absence of any id in its range, and a node serves that proof to anybody. The first format of an expiry file had only the transfer's fields.
A payee could take a paid transfer, add 1 to `max_fee`, and fetch a valid proof for the new id. `bulrush verify` then printed the real sender, recipient, amount and
reference as "never ordered", and said that the payment could be made again. `proof --payment-file` and `resolve --seal` gave the same answer for a payment file with a changed field.

| option | result |
| --- | --- |
| Tell users to compare the id. | The default output stays misleading. |
| Print every field. | Nobody notices another `payment_id`. |
| Put the signature in the file, and check it whenever a payment file is read. Chosen. | 64 bytes and one signature check. Only the sender can create an id that has a proof. |

The wrong guess was that an expiry needs no signature because a final result needs none. A block orders only signed transfers, so inclusion implies a signature. Absence does not.

An expiry file still says nothing about a successor of the same payment. Only the payment's store does.
