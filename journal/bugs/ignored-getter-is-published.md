# More ways to hide a field were neither obeyed nor refused

**Found by** a tester of clients, which is a model, with `ignored-getter-is-published.sh` and `auto-detect-none-is-published.sh`. Kotlin's serialization was a lead of the same tester. Release 0.3.0 has them all.

| This was published with no warning | Cause | Fix |
|---|---|---|
| A field whose `@JsonIgnore` is on `getSSN()`, `geteMail()` or Kotlin's `getX$main()` | Only four exact names were a field's methods. | `Property` disregards case and suffixes. A getter of any name that returns the field counts too, if the field has no other. |
| A field that `@JsonAutoDetect(... = NONE)` leaves out | The annotation was unknown. | `AutoDetection` works out whether Jackson would still find the field, for input too. |
| `@Transient` of kotlinx or `java.beans`, and `@JsonIdentityReference(alwaysAsId = true)` | The same | They are refused. So are `@SerialName` and `@JsonNames` where they give another name. |

**Tests.** Four in `ForeignFieldsTest`, which failed first. Kotlin's cases were also run with its real compiler.

**Set aside.** Widening `Annotations.on` would have changed stored schemas, which follow from it. Refusing every `@JsonAutoDetect` would have refused the common `fieldVisibility = ANY`, and every `@Transient` JPA's, which hides nothing.

**Cost.** More code is refused when it is new. What already runs goes on, and `status` names what it fails to hide.

**Three more,** which that fixer had noted, are refused too: `@JsonInclude(CUSTOM)`, kotlinx's `@Serializable(with = ...)`, and fastjson's `@JSONType` with `ignores`, `includes` or `serializer`.
`aFilterOrSerializerOfTheUsersOwnIsRefused` and `soIsAFieldThatFastjsonLeavesOut` failed first. They use imitations of the last two annotations.

A tester of fixes, which is a model, found two more with `fastjson-masked-field-is-published.sh`: `@JSONField(serializeUsing)` and `@JSONType(serialzeFilters)`. Both are refused on an output. `andOneThatFastjsonMasks` failed first.
