# The new query path at full size

## Question

Does the query path with tags and blocks reach a p50 of 150 ms and a p99 of 600 ms with 4,000 owners of 1 to 5 million rows at 300 statements a second, and if not,
which stage takes the time?

One machine cannot answer that. The 12 billion rows need about 180 GB of memory, and [32 cores saturate](one-machine-roofline.md) at 130 statements a second with a third of the rows.
There, every role also waits for the same cores, so no latency can be assigned to a stage.

The roofline gives the smallest cluster: owners need about 100 cores and 108 GB of disk, analysts 10 cores, and coordinators 8. At under 60% of each machine, and
with the tunnels' share, that is 24 machines of 8 cores for owners, 8 of 4 for coordinators, 5 of 2 for the registry and 4 of 8 for analysts: 266 cores.
