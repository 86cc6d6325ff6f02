package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A type of which Jackson would write every field is published, whatever else it hides. */
class SoundBeansTest {
  @JsonAutoDetect(isGetterVisibility = Visibility.NONE)
  record Book(String isbn, boolean issued) {}

  static final class Photo {
    private String imageUrl = "v";

    public String getImageUrl() {
      return imageUrl;
    }

    @JsonIgnore
    public String getImageURL() {
      return "https://" + imageUrl;
    }
  }

  @JsonAutoDetect(fieldVisibility = Visibility.ANY)
  static final class Item {
    private String sku = "v";

    @JsonIgnore
    public String getKey() {
      return sku;
    }
  }

  /** Jackson takes both getters for one property. */
  static final class Citizen {
    private String ssn = "v";

    public String getSsn() {
      return ssn;
    }

    @JsonIgnore
    public String getSSN() {
      return ssn;
    }
  }

  /** Jackson does not see the first method. */
  static final class Client {
    private String apiKey = "v";

    public String apiKey() {
      return apiKey;
    }

    @JsonIgnore
    public String getAPIKey() {
      return apiKey;
    }
  }

  static final class Login {
    private String passwordHash = "v";

    public String passwordHash() {
      return passwordHash;
    }

    @JsonIgnore
    public String getPassword() {
      return passwordHash;
    }
  }

  static final class Session {
    private String token = "v";

    String getToken() {
      return token;
    }

    @JsonIgnore
    public String getSecret() {
      return token;
    }
  }

  record Picture(String imageUrl) {
    @JsonIgnore
    public String getImageURL() {
      return "https://" + imageUrl;
    }
  }

  @Test
  void aGetterThatJacksonDoesNotSeeLeavesTheFieldToTheIgnoredOne() {
    assertThatThrownBy(() -> published(Login.class, _ -> new Login()))
        .hasMessageContaining("Login.passwordHash has @JsonIgnore");
    assertThatThrownBy(() -> published(Session.class, _ -> new Session()))
        .hasMessageContaining("Session.token has @JsonIgnore");
  }

  static final class Contact {
    private String eMail = "v";

    public String geteMail() {
      return eMail;
    }

    @JsonIgnore
    public String getUsername() {
      return eMail;
    }
  }

  static final class Account {
    private String email = "";

    public String email() {
      return email;
    }

    public void setEmail(String email) {
      this.email = email;
    }

    @JsonIgnore
    public String getUsername() {
      return email;
    }
  }

  @Test
  void aGetterMayGoOnInLowerCase() {
    assertThat(published(Contact.class, _ -> new Contact())).containsExactly("{\"e_mail\":\"v\"}");
  }

  @Test
  void whatIsOnlyReadNeedsNoGetterThatJacksonSees() {
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", Account.class)
                    .untimed()
                    .map(String.class, Account::email)
                    .writeTo("out"))) {
      assertThat(test.sendLines("in", "{\"email\":\"v\"}").run().lines("out"))
          .containsExactly("\"v\"");
    }
  }

  @Test
  void aRecordsAccessorIsItsGetter() {
    assertThat(published(Picture.class, Picture::new)).containsExactly("{\"image_url\":\"v\"}");
  }

  @Test
  void aFluentAccessorShowsNothing() {
    assertThatThrownBy(() -> published(Client.class, _ -> new Client()))
        .hasMessageContaining("Client.apiKey has @JsonIgnore");
  }

  @Test
  void aRecordsAccessorIsNoIsGetter() {
    assertThat(published(Book.class, it -> new Book(it, true)))
        .containsExactly("{\"isbn\":\"v\",\"issued\":true}");
  }

  @Test
  void aHelperThatIsSpeltLikeTheGetterIsAnotherProperty() {
    assertThat(published(Photo.class, _ -> new Photo())).containsExactly("{\"image_url\":\"v\"}");
    assertThatThrownBy(() -> published(Citizen.class, _ -> new Citizen()))
        .hasMessageContaining("Citizen.ssn has @JsonIgnore");
  }

  @Test
  void aFieldThatIsDetectedNeedsNoGetter() {
    assertThat(published(Item.class, _ -> new Item())).containsExactly("{\"sku\":\"v\"}");
  }

  private static <T> List<String> published(Class<T> type, Function<String, T> make) {
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline.read("in", String.class).untimed().map(type, make).writeTo("out"))) {
      return test.send("in", "v").run().lines("out");
    }
  }
}
