# Faults on separate machines

## Questions (written before the runs)

[The last run at full size](tail-at-scale.md#faults-at-full-size) kept 72% of its requests on time through faults, and its causes were fixed without another run. One machine cannot show
a silent loss of many processes under a load that matters, because it has too few cores for more than a handful of gateways.

1. What happens when a third of the trusted machines is lost at once? It has never been tried. A quarter of the co-op is the smallest that has several gateway machines in each of three sites.
2. Why do the writes of claims grow during a long run, and what do the gateways spend their time on when a model has many schedulers? The same cluster answers that.
3. After the fixes, does the full size keep 99% on time through the faults, and do the promises hold in its history?
