# Pseudonyms left a number in a message's key

- **Found by** a tester of the operator's tools, a model, with `pseudonyms-leave-a-number-in-a-messages-key.sh`.
- **How it showed.** A card's number was replaced in the value, and stayed as the Kafka message's key.
- **Cause.** A message's key was treated as any other text, where a number is replaced only under its field's name.
- **Fix.** In a key or a header, a noted number is replaced if it is the whole text, or has five or more digits.
- **Test.** `PseudonymsTest.aNumberIsReplacedInAMessagesKeyUnderAnyName`, which can't be compiled without the fix.
- **Cost.** None.
