# Credentials passed the check at submission

**Found by** the independent checks of `lake/` and `roles/`, by models.

**How it showed.** `catalog-header-is-stored.sh` found a bearer token in the store and in `status`. `registry-password-is-stored.sh` found a password in the manifest and the jar.

**Cause.** `Urls` did not know `Authorization`. `SchemaRegistry` took a login if any part of it was a secret. Iceberg's `credential=`, Kafka's `user.info` and URLs in parameters had the second mistake too.

**Fix.** `Secrets.showsPassword` judges every `USER:PASSWORD`. `Urls` knows more names, and looks for `password=` in parameters that are no URLs.

**Test.** `JobTest` and `SchemaRegistryTest.aPasswordMustBeASecretWhateverTheUserIs`, which failed first.

**What failed on the way.** The new cases showed that a parameter's URL was refused if both its user and its password were secrets. That is mended.

**Cost.** An upgrade of a pipeline that has such a credential is refused until it refers to a secret.
