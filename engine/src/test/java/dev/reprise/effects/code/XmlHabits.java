package dev.reprise.effects.code;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.awt.geom.Line2D;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.InetAddress;
import java.util.function.BiFunction;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.SAXParserFactory;
import javax.xml.stream.XMLInputFactory;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import javax.xml.transform.stream.StreamSource;
import javax.xml.xpath.XPathFactory;
import org.w3c.dom.Document;
import org.w3c.dom.ls.DOMImplementationLS;
import org.xml.sax.InputSource;
import org.xml.sax.helpers.DefaultHandler;

/** Uses the parts of the JDK in which some calls only compute and others reach out. */
public final class XmlHabits implements PipelineDefinition, BiFunction<String, String, Object> {
  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public Object apply(String what, String with) {
    try {
      return run(what, with);
    } catch (Throwable e) {
      return e.toString();
    }
  }

  private static Object run(String what, String with) throws Exception {
    var transformers = TransformerFactory.newInstance();
    return switch (what) {
      case "dom" -> parse(with).getDocumentElement().getTagName();
      case "sax" -> {
        SAXParserFactory.newInstance().newSAXParser().parse(source(with), new DefaultHandler() {});
        yield "parsed";
      }
      case "stax" -> {
        var reader = XMLInputFactory.newFactory().createXMLStreamReader(new StringReader(with));
        while (reader.hasNext() && !reader.isStartElement()) {
          reader.next();
        }
        yield reader.getLocalName();
      }
      case "xpath" -> XPathFactory.newInstance().newXPath().evaluate("/scan/@at", source(with));
      case "print" -> {
        var text = new StringWriter();
        transformers.newTransformer().transform(new DOMSource(parse(with)), new StreamResult(text));
        yield text.toString();
      }
      case "geometry" -> new Line2D.Double(0, 0, 4, 0).ptSegDist(2, 3);
      case "address" -> InetAddress.ofLiteral("10.0.0.1").isSiteLocalAddress();
      case "result" -> {
        transformers
            .newTransformer()
            .transform(new DOMSource(parse("<a/>")), new StreamResult(with));
        yield "written";
      }
      case "serializer" -> {
        Document document = parse("<a/>");
        var implementation = (DOMImplementationLS) document.getImplementation();
        yield implementation.createLSSerializer().writeToURI(document, with);
      }
      case "stylesheet" -> transformers.newTransformer(new StreamSource(new StringReader("<a/>")));
      default -> throw new IllegalArgumentException(what);
    };
  }

  private static Document parse(String xml) throws Exception {
    return DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(source(xml));
  }

  private static InputSource source(String xml) {
    return new InputSource(new StringReader(xml));
  }
}
