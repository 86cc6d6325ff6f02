package dev.reprise.effects;

import java.lang.invoke.MethodHandles.Lookup;
import java.lang.management.ManagementFactory;
import java.lang.management.PlatformManagedObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.management.Attribute;
import javax.management.AttributeList;
import javax.management.DynamicMBean;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.MBeanInfo;
import javax.management.MBeanServer;
import javax.management.MBeanServerDelegate;
import javax.management.MBeanServerFactory;
import javax.management.MBeanServerNotification;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A pipeline's own MBean server, in which no name is taken by a neighbour or an earlier attempt. So
 * that monitors still find its beans, the JVM's server shows the newest of each name.
 */
public final class OwnBeans {
  /** The server that has each bean that the JVM's shows. It guards itself and {@link #closed}. */
  private static final Map<ObjectName, MBeanServer> SHOWN = new HashMap<>();

  private final MBeanServer server = MBeanServerFactory.newMBeanServer();
  private boolean closed;

  OwnBeans() {
    try {
      for (var type : ManagementFactory.getPlatformManagementInterfaces()) {
        for (PlatformManagedObject bean : ManagementFactory.getPlatformMXBeans(type)) {
          if (!server.isRegistered(bean.getObjectName())) {
            server.registerMBean(bean, bean.getObjectName());
          }
        }
      }
      server.addNotificationListener(
          MBeanServerDelegate.DELEGATE_NAME,
          (change, _) -> changed((MBeanServerNotification) change),
          null,
          null);
    } catch (JMException e) {
      throw new IllegalStateException("can't make the pipeline's MBean server", e);
    }
  }

  public static MBeanServer getPlatformMBeanServer(Lookup caller) {
    return Compartment.of(caller).beans().server;
  }

  @SuppressWarnings("NonApiType") // As the JDK's.
  public static ArrayList<MBeanServer> findMBeanServer(@Nullable String id, Lookup caller) {
    return id == null
        ? new ArrayList<>(List.of(getPlatformMBeanServer(caller)))
        : MBeanServerFactory.findMBeanServer(id);
  }

  private void changed(MBeanServerNotification change) {
    ObjectName name = change.getMBeanName();
    try {
      if (change.getType().equals(MBeanServerNotification.REGISTRATION_NOTIFICATION)) {
        show(new Shown(server, name, server.getMBeanInfo(name)));
      } else {
        hide(name, server);
      }
    } catch (JMException | JMRuntimeException e) {
      LoggerFactory.getLogger(OwnBeans.class).debug("The JVM's server does not show {}", name, e);
    }
  }

  private void show(Shown bean) throws JMException {
    synchronized (SHOWN) {
      if (!closed) {
        hide(bean.name, SHOWN.getOrDefault(bean.name, server));
        ManagementFactory.getPlatformMBeanServer().registerMBean(bean, bean.name);
        SHOWN.put(bean.name, server);
      }
    }
  }

  private static void hide(ObjectName name, MBeanServer owner) {
    synchronized (SHOWN) {
      try {
        if (SHOWN.remove(name, owner)) {
          ManagementFactory.getPlatformMBeanServer().unregisterMBean(name);
        }
      } catch (JMException _) {
        // A monitor has removed it already.
      }
    }
  }

  void close() {
    synchronized (SHOWN) {
      closed = true;
      List.copyOf(SHOWN.keySet()).forEach(name -> hide(name, server));
    }
  }

  /** Passes a monitor's requests on to a pipeline's bean. */
  private record Shown(MBeanServer server, ObjectName name, MBeanInfo info)
      implements DynamicMBean {
    private interface Request<T> {
      T make() throws JMException;
    }

    private static <T> T pass(Request<T> request) {
      try {
        return request.make();
      } catch (JMException e) {
        throw new IllegalStateException(e.toString());
      }
    }

    @Override
    public Object getAttribute(String attribute) {
      return pass(() -> server.getAttribute(name, attribute));
    }

    @Override
    public AttributeList getAttributes(String[] attributes) {
      return pass(() -> server.getAttributes(name, attributes));
    }

    @Override
    public void setAttribute(Attribute attribute) {
      pass(() -> {
        server.setAttribute(name, attribute);
        return attribute;
      });
    }

    @Override
    public AttributeList setAttributes(AttributeList attributes) {
      return pass(() -> server.setAttributes(name, attributes));
    }

    @Override
    public Object invoke(String action, Object[] arguments, String[] signature) {
      return pass(() -> server.invoke(name, action, arguments, signature));
    }

    @Override
    public MBeanInfo getMBeanInfo() {
      return info;
    }
  }
}
