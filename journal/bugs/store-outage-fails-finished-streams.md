# A store outage fails streams that delivered every token

**Open.** A stream's last event follows its durable record, and `Engine._fail_stalled_requests` fails every request once the store has accepted no write
for 20 s. In a loss of quorum of 25 s or more, 23 streams had delivered all of their tokens, ended with an error, and were charged in full. The charge is right,
but the client takes the answer for incomplete. Release 066d9f5 does the same.

Nothing was tried. Streams should pause while leases are expired, and continue if the store returns within two minutes.
