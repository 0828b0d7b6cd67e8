# The tail on separate machines

## Questions (written before the runs)

[The last runs](partitions-at-scale.md) missed 99% on time while the members' machines were half idle, and nothing said where the late requests waited.
One machine cannot show it: it has no network delay, no slow machines, and too few cores for the load that one popular model gets.

1. In which phase do slow first tokens wait, and is one process saturated while the others idle? An eighth of the co-op answers that: 750 members on 150 cores.
2. Do the fixes give the eighth 250 requests/s?
3. Does the full size then sustain 2,000/s, with and without faults? Costs that grow with the square of the gateways show only there.
