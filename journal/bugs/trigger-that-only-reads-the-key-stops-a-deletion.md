# A trigger that only read the key stopped a deletion

**Found by** a tester, a model. The doubt about triggers that hide a change caused it, so release 0.7.0 did not have it.

**How it showed.** A deletion that found no row stopped the output under `tsvector_update_trigger`, `CALL note(NEW.id)` or `RETURN CASE WHEN NEW.v > 0 THEN NEW END`.

**Cause.** `TriggerText` took each for one that may change the key.

**Fix.** PostgreSQL's triggers for text search write only their first argument. A procedure can change an argument only if it has an `OUT` or `INOUT` parameter, which the catalog shows. A condition of `CASE` changes nothing. A trigger that fills in an empty key does change it, so it still raises the doubt, and the changelog now says so.

**Tests.** `TriggeredKeysTest` has each, and its twin that does change the key. **Cost.** One more query of the catalog where the triggers' text is read.
