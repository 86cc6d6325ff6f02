package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.incident.search.SearchTerms;
import dev.reprise.replay.describe.MessageTrees;
import dev.reprise.replay.describe.Trees;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PseudonymsTest {
  private static String message(byte[] value) {
    var line = new ByteWriter();
    MessageLines.write(7, new Message("HG123".getBytes(UTF_8), value, List.of(), 99), line);
    return new String(line.toArray(), UTF_8);
  }

  @Test
  void eachLayerOfEscapesIsUndoneByItself() {
    var pseudonyms = new Pseudonyms(List.of("card", "name"));
    pseudonyms.note(
        Trees.of(
            "{\"card\":4539148803436467,\"name\":[\"Acacia\\nLeeds\",\"CORP\\\\tsmith\",\"+44/7700900123\"]}"));

    assertThat(pseudonyms.replace("card%204539148803436467"))
        .isEqualTo("card%20" + pseudonyms.replace("4539148803436467"));
    assertThat(pseudonyms.replace("Acacia\\nLeeds"))
        .isEqualTo(pseudonyms.replace("Acacia\nLeeds").replace("\n", "\\n"));
    assertThat(pseudonyms.replace("CORP\\\\tsmith"))
        .isEqualTo(pseudonyms.replace("CORP\\tsmith").replace("\\", "\\\\"));
    for (String slash : List.of("\\/", "%2F", "%5C%2F")) {
      assertThat(pseudonyms.replace("+44" + slash + "7700900123"))
          .isEqualTo(pseudonyms.replace("+44/7700900123").replace("/", slash));
    }
    assertThat(pseudonyms.leaks("Acacia\\\\nLeeds".getBytes(UTF_8))).isTrue();
    assertThat(pseudonyms.hasANumberIn("%224539148803436467%22")).isTrue();
    assertThat(EscapedText.readings("\\ud83d\\ude00")).contains(Character.toString(0x1F600));
  }

  @Test
  void aValueIsFoundInTheTextOfAHostedFunctionsState() {
    var pseudonyms = new Pseudonyms(List.of("mail"));
    String mail = "o'buyer@example.com";
    pseudonyms.note(Trees.of("{\"mail\":\"" + mail + "\"}"));

    assertThat(pseudonyms.replace("A{to:'o\\'buyer@example.com'}"))
        .isEqualTo("A{to:'" + pseudonyms.replace(mail).replace("'", "\\'") + "'}");
    byte[] byKryo = mail.getBytes(UTF_8);
    byKryo[byKryo.length - 1] |= (byte) 0x80;
    for (byte[] bytes : List.of(("?" + mail).getBytes(UTF_8), byKryo)) {
      String text = "A{to:byte*('" + Base64.getEncoder().encodeToString(bytes) + "')}";
      assertThat(pseudonyms.leaks(text.getBytes(UTF_8))).isTrue();
    }
  }

  @Test
  void aValueIsFoundInNestedUrlsAmongDigitsAndWithinKeys() {
    var pseudonyms = new Pseudonyms(List.of("phone", "mail"));
    pseudonyms.note(Trees.of("{\"phone\":7700900123,\"mail\":\"ann@example.com\"}"));
    String phone = pseudonyms.replace("7700900123");

    assertThat(pseudonyms.replace("?next=%3Fto%3Dann%2540example.com"))
        .isEqualTo("?next=%3Fto%3D" + pseudonyms.replace("ann@example.com").replace("@", "%2540"));
    assertThat(pseudonyms.replace("07700900123 or +447700900123"))
        .isEqualTo("0" + phone + " or +44" + phone);
    assertThat(pseudonyms.replace(Trees.of("{\"tel:7700900123\":1}")))
        .isEqualTo(Trees.of("{\"tel:" + phone + "\":1}"));
  }

  @Test
  void copiesWithinTextsAreReplacedThoughTheyAreEscaped() {
    var pseudonyms = new Pseudonyms(List.of("card", "name"));
    pseudonyms.note(Trees.of("{\"card\":4539148803436467,\"name\":\"José Villanueva\"}"));
    String card = pseudonyms.replace("4539148803436467");
    String name = pseudonyms.replace("José Villanueva");

    assertThat(pseudonyms.replace("/cards/4539148803436467/1")).isEqualTo("/cards/" + card + "/1");
    assertThat(pseudonyms.replace("{\"a\\/b\":\"Jos\\u00e9 Villanueva\"}"))
        .isEqualTo("{\"a\\/b\":\"" + name + "\"}");
    assertThat(pseudonyms.replace("?to=Jos%C3%A9%20Villanueva&n=1+1"))
        .isEqualTo("?to=" + name.replace(" ", "%20") + "&n=1+1");
    assertThat(pseudonyms.leaks("Jos\\\\u00E9 Villanueva".getBytes(UTF_8))).isTrue();
    assertThat(pseudonyms.hasANumberIn("4539148803436467,2")).isTrue();
  }

  @Test
  void aTextIsReplacedEverywhereAndANumberOnlyWhereItIsNamed() {
    var pseudonyms = new Pseudonyms(List.of("parcel", "customerId"));
    JsonNode was =
        Trees.of(
            "{\"parcel\":\"HG123\",\"note\":\"lost"
                + " HG123\",\"customer_id\":2147483647,\"n\":2147483647}");
    pseudonyms.note(was);
    JsonNode is = pseudonyms.replace(was);

    assertThat(is.get("parcel").asText()).matches("[A-Z]{2}\\d{3}").isNotEqualTo("HG123");
    assertThat(is.get("note").asText()).isEqualTo("lost " + is.get("parcel").asText());
    assertThat(is.get("customer_id").asLong()).isBetween(1_000_000_000L, 1_999_999_999L);
    assertThat(is.get("n")).isEqualTo(was.get("n"));
    assertThat(pseudonyms.replaceKey(was.get("customer_id"))).isEqualTo(is.get("customer_id"));
    assertThat(pseudonyms.leaks("..HG123..".getBytes(UTF_8))).isTrue();
    assertThat(pseudonyms.leaks(is.toString().getBytes(UTF_8))).isFalse();
  }

  @Test
  void aMessageHasFieldsAndABinaryOneCannotBeDisguised() {
    String json = message("{\"n\":1}".getBytes(UTF_8));
    assertThat(Trees.asJson(json))
        .isEqualTo("{\"offset\":7,\"timestamp\":99,\"key\":\"HG123\",\"value\":{\"n\":1}}");
    assertThat(new SearchTerms("", Map.of("n", "1", "key", "HG123")).matches(json)).isTrue();
    assertThat(Trees.asJson("a,\"b\"")).isEqualTo("\"a,\\\"b\\\"\"");
    assertThat(MessageTrees.rewrite(json, it -> it, it -> it))
        .isEqualTo(Bytes.of(json.getBytes(UTF_8)));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> MessageTrees.rewrite(message(new byte[] {0, 1}), it -> it, it -> it))
        .withMessageContaining("binary");
  }

  @Test
  void aPathGoesThroughLists() {
    String order = "{\"items\":[{\"sku\":\"A3\"},{\"sku\":\"B7\"}]}";
    assertThat(new SearchTerms("", Map.of("items.sku", "B7")).matches(order)).isTrue();
    var pseudonyms = new Pseudonyms(List.of("items.sku"));
    pseudonyms.note(Trees.of(order));
    assertThat(pseudonyms.replace(Trees.of(order)).toString()).doesNotContain("A3", "B7");
  }

  @Test
  void theKeysOfAMapAreReplacedWhetherShortOrNumbers() {
    var pseudonyms = new Pseudonyms(List.of("user"));
    pseudonyms.note(Trees.of("[{\"user\":\"anna\"},{\"user\":731904552}]"));
    JsonNode state = Trees.of("{\"posts\":{\"anna\":1,\"731904552\":2}}");

    assertThat(pseudonyms.isLeftIn(state)).isTrue();
    assertThat(pseudonyms.replace(state).toString())
        .contains("posts")
        .doesNotContain("anna", "731904552");
  }

  @Test
  void anUnsignedNumberAndItsSignedFormHaveOneStandIn() {
    for (String name : List.of("unsigned", "signed")) {
      var pseudonyms = new Pseudonyms(List.of(name));
      JsonNode was =
          Trees.of(
              "{\"unsigned\":[3232235777,18000000000000000000],"
                  + "\"signed\":[-1062731519,-446744073709551616]}");
      pseudonyms.note(was);
      List<BigInteger> is =
          was.valueStream()
              .flatMap(JsonNode::valueStream)
              .map(it -> pseudonyms.replaceKey(it).bigIntegerValue())
              .toList();

      assertThat(is.toString())
          .doesNotContain("3232235777", "18000000000000000000", "1062731519", "446744073709551616");
      assertThat(is.get(0)).hasToString(Integer.toUnsignedString(is.get(2).intValueExact()));
      assertThat(is.get(1)).hasToString(Long.toUnsignedString(is.get(3).longValueExact()));
    }
  }

  @Test
  void aShortTextIsReplacedWhereverItIsAWord() {
    var pseudonyms = new Pseudonyms(List.of("name"));
    pseudonyms.note(Trees.of("{\"name\":[\"Wong\",\"王芳\",\"12\"]}"));
    String note = "Mrs Wong, 请交给王芳女士, flat 12.";

    assertThat(pseudonyms.isLeftIn(TextNode.valueOf(note))).isTrue();
    assertThat(pseudonyms.replace(note))
        .isEqualTo(
            "Mrs %s, 请交给%s女士, flat %s.",
            pseudonyms.replace("Wong"), pseudonyms.replace("王芳"), pseudonyms.replace("12"));
    assertThat(pseudonyms.replace("Wonga 2026-12-01 12:30")).isEqualTo("Wonga 2026-12-01 12:30");
  }

  @Test
  void aNumberIsReplacedInAMessagesKeyUnderAnyName() {
    var pseudonyms = new Pseudonyms(List.of("card"));
    JsonNode value = Trees.of("{\"card\":4539148803436467}");
    pseudonyms.note(value);

    for (String key : List.of("%s", "card-%s", "{\"id\":%s,\"shop\":123456}")) {
      assertThat(pseudonyms.replaceNumbers(key.formatted(value.get("card"))))
          .isEqualTo(key, pseudonyms.replace(value).get("card"));
    }
  }
}
