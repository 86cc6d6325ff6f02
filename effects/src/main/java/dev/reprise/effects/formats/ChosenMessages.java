package dev.reprise.effects.formats;

import java.text.ChoiceFormat;
import java.text.FieldPosition;
import java.text.Format;
import java.text.MessageFormat;
import java.text.ParsePosition;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * Stands in for a message's choice. The JDK makes a new {@link MessageFormat} of the text that was
 * chosen, and that one would have the node's zone.
 */
public final class ChosenMessages extends Format {
  private static final long serialVersionUID = 1;

  private final ChoiceFormat choice;
  private final Locale locale;
  private final transient Object arguments;
  private final transient UnaryOperator<MessageFormat> zoned;

  private ChosenMessages(
      ChoiceFormat choice, Locale locale, Object arguments, UnaryOperator<MessageFormat> zoned) {
    this.choice = choice;
    this.locale = locale;
    this.arguments = arguments;
    this.zoned = zoned;
  }

  public static boolean areIn(MessageFormat message) {
    return Arrays.stream(JdkMethods.get(message, "getFormats", Format[].class))
        .anyMatch(it -> it instanceof ChoiceFormat);
  }

  /** Leaves the message as it is. */
  public static String format(
      MessageFormat message, Object arguments, UnaryOperator<MessageFormat> zoned) {
    var copy = (MessageFormat) message.clone();
    Format[] parts = copy.getFormats();
    for (int i = 0; i < parts.length; i++) {
      if (parts[i] instanceof ChoiceFormat choice) {
        copy.setFormat(i, new ChosenMessages(choice, copy.getLocale(), arguments, zoned));
      }
    }
    return copy.format(arguments);
  }

  @Override
  public StringBuffer format(Object number, StringBuffer to, FieldPosition at) {
    String chosen = choice.format(number);
    return to.append(
        chosen.contains("{")
            ? format(zoned.apply(new MessageFormat(chosen, locale)), arguments, zoned)
            : chosen);
  }

  @Override
  public Object parseObject(String text, ParsePosition at) {
    return choice.parseObject(text, at);
  }
}
