# Taking the figures of 0.5.0

[Performance](../docs/reference/performance.md) has the results. Nothing was made faster between them and [the last ones](figures-before-0.5.0.md) but what [other](whole-process-cpu.md) [entries](packs.md) describe.
