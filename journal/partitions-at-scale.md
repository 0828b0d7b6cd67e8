# Partitions on separate machines

## Question (written before the runs)

One machine has no network delay, and its cores are shared by every role. With one scheduler per member, frames in columns and the
int16 cache, does an eighth of the co-op serve 250 `full` requests/s at 40 ms round trips, and where does the time go if not?
The smallest cluster that answers this has 750 members on about 150 cores.

The eighth then left a question that only the full size answers. Every gateway receives every claim and member row, and may send tokens
to every other. Do those costs, which grow with the square of the gateways, end the gain at 6,000 members? The smallest cluster that
answers this is that of [the earlier run](full-size.md), which also makes the two comparable: 656 cores for about 15 minutes.
