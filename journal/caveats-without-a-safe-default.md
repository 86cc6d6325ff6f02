# Caveats of 0.7.0 that have no safe default

A model listed these as wrong results under default settings. Another, which wrote this, found no default for them that keeps right pipelines running. The arguments rest on reading.

## A quiet partition's records are late

A producer that is down and one that has nothing to say look alike until the first comes back. Waiting for it, as `idle=never` does, holds every window for ever on a topic with one empty partition. Stopping when its records come is too late, since their windows are published. Keeping them needs a place that only the user can name, which `lateTo` is, and they stay in the captures for the retention.

What could be mended is that nobody was told. The alert `RepriseLateRecords` now fires, and `deploy/alerts-test.yaml` tests it.

## Values in Java and the lake

| Caveat | Why it stays |
|---|---|
| A field is left out while its Iceberg table has dropped the column. | Dropping a column discards its values in all rows, so the table's owner has asked for this. No reader gets a wrong value. A stop would end a healthy output at a routine migration. |
| A `byte[]` gets an Avro decimal without its scale. | Those are the field's bytes, as Avro's own reader gives them, and only the user's code can make a number of them. A refusal would stop code that knows the scale, or that only copies the bytes. A class that Avro generated has a scale, and is rescaled. |
| `@JsonFormat` is neither obeyed nor refused. | Input in another spelling is a bad record, since nothing is guessed, and output has the same value in the documented spelling. Most uses name that very spelling, and a refusal would stop them. One gap is left: a pattern that looks like ISO's and means something else, such as `yyyy-dd-MM`, is misread until a day over 12 fails. |
| A plain class's missing field takes its default. | The class declares that default, and a field that a producer has renamed looks like an optional one that it left out. A record class has no defaults, and fails. |
| A plain class's constructor does not see input. | Nothing says which constructor takes which fields, and running one could change the value. A record class's constructor does run. |
