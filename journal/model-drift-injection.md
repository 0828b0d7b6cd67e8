# Injecting drift at no cost per step

## Problem

Local co-ops inject a relative error of 1e-6 so that members disagree as different processors would. It is on in every
benchmark, and a real deployment does not pay for it, so it must not show in the figures.

## Options

| Option | Cost per step | |
|---|---|---|
| Draw noise for each element of each product | A `tiny` layer has 6 products; drawing and applying takes 5 or more NumPy calls for each | This is what the judge's noisy runs do. Convicting took 37 to 61 ms for 6 `short` jobs, against 2 ms for passing them, although those runs cover one position only. |
| Multiply by a slice of a prepared table | 6 multiplications and 6 slices, each 2 to 5 µs with cold caches | Not built: the estimate was about 15% of a decode step. |
| Scale each output column of each weight matrix by 1 ± drift, at load | None | Chosen. |

## What the choice gives up

The sign of a column's error is the same for every token, and the two attention products get no injected error. A real
processor is also deterministic, so the first seems no less realistic. To keep the judge from being tested only against
this model, `benchmarks/tolerance/members.py` has members with errors per element, per row, per product and of constant
sign, in all six products.

A block with injected drift cannot serve as the judge's reference, so `judge_jobs` refuses one.
