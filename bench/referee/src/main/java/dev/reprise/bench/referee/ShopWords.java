package dev.reprise.bench.referee;

import java.util.List;

/** The text in order-ledger's input. */
final class ShopWords {
  static final List<String> COUNTRIES = words("GB DE FR ES IT NL PL SE IE BE AT DK PT CZ JP");
  static final List<String> GIVEN_NAMES =
      words(
          """
          Olivia Noah Amélie Jürgen Sofía Łukasz Emma Liam Mateo Chloé Finn Ingrid Søren Priya Omar Zoë Hannah \
          Luca Marta Yusuf Isla Tom Eva Jan Aoife Pierre Anna Ben Giulia Mohammed Charlotte Alexander 陽菜\
          """);
  static final List<String> FAMILY_NAMES =
      words(
          """
          Smith Müller García Rossi O'Brien Kowalski Dubois Jansen Andersson Patel Jones Schmidt Martin Silva \
          Novák Taylor Fischer Bianchi Nielsen Murphy Brown Wagner Lopez Bakker Khan Wilson Fernandez-Ruiz 佐藤\
          """);
  static final List<String> SHOP_NAMES =
      words("north oak blue urban little green bright old wild copper river studio maple true fox");
  static final List<String> TRADES =
      words("books outfitters home cycles pantry toys audio garden supply ceramics sports prints");
  static final List<String> DEPARTMENTS = words("HOME TOY BK ELEC GDN APP SPRT KIT");
  static final List<String> NOTE_WORDS =
      words(
          """
          please leave it with the neighbour at number behind gate door porch ring bell twice don't knock baby \
          is asleep after before 5pm noon gift no receipt happy birthday Mum love from us all "fragile" code \
          flat floor 2nd side entrance thanks! danke merci bitte klingeln Hinterhof étage call me on arrival & \
          dog friendly shed blue bin reception closes weekend only 🎁 c/o\
          """);
  static final List<String> BROWSERS =
      List.of(
          "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko)"
              + " Chrome/1#.0.0.0 Safari/537.36",
          "Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like"
              + " Gecko) Version/#.0 Mobile/15E148 Safari/604.1",
          "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko)"
              + " Chrome/1#.0.0.0 Mobile Safari/537.36",
          "Mozilla/5.0 (X11; Linux x86_64; rv:1#.0) Gecko/20100101 Firefox/1#.0");
  static final List<String> CARDS = words("visa mastercard amex maestro");
  static final List<String> DECLINES =
      List.of(
          "The card has insufficient funds to complete the purchase.",
          "The issuer answered \"do not honour\"; the customer should contact their bank.",
          "Authentication failed: the 3-D Secure challenge was not completed in time.",
          "The card's security code is incorrect.",
          "Blocked by rule <velocity & country mismatch>: risk score > 75");
  static final List<String> REFUNDS =
      List.of(
          "Customer cancelled the order before it reached the carrier",
          "Item is out of stock at the warehouse",
          "Price adjustment agreed by support:\ngoodwill, \"no return needed\"",
          "Duplicate order");
  static final List<String> CARRIERS = words("harrowgate-express nordpost velo-courier");
  static final List<String> WAREHOUSES =
      List.of(
          "Fulfilment Centre 2, Magna Park, Lutterworth",
          "Logistikzentrum Süd, Tor 14, München",
          "Entrepôt Nord, Quai 3, Lille",
          "Centrum Dystrybucji, Hala B, Łódź",
          "Distribution Hub West, Dock 7, Venlo");

  private ShopWords() {}

  private static List<String> words(String text) {
    return List.of(text.split(" "));
  }
}
